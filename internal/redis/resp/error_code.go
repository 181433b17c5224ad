package resp

import "strings"

// PHPRedisRefusalPrefix makes phpredis, which compares only the first 11 bytes of an error, throw instead of returning false.
// The colon hides the code CLUSTERDOWN from clients that compare the first word, and would resend the command to another node.
const PHPRedisRefusalPrefix = "CLUSTERDOWN: "

// ParseErrorCode returns the first word of the error text, after an optional PHPRedisRefusalPrefix.
func ParseErrorCode(text string) string {
	code, _, _ := strings.Cut(strings.TrimPrefix(text, PHPRedisRefusalPrefix), " ")
	return code
}
