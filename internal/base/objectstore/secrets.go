package objectstore

import (
	"bytes"
	"regexp"
)

// secretFieldPattern matches the JSON fields of a Location that hold a secret.
var secretFieldPattern = regexp.MustCompile(`"(secret_access_key|session_token|encryption_key)"\s*:\s*"(?:[^"\\]|\\.)+"`)

// RedactSecrets returns a JSON document without the secrets of the Locations in it, at any depth.
func RedactSecrets(encoded []byte) []byte {
	for _, name := range []string{`"secret_access_key"`, `"session_token"`, `"encryption_key"`} {
		if bytes.Contains(encoded, []byte(name)) { // The search for a literal is far faster than the pattern.
			return secretFieldPattern.ReplaceAll(encoded, []byte(`"$1":"redacted"`))
		}
	}
	return encoded
}
