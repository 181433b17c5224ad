package resp

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var testLimits = Limits{MaxArgumentCount: 8, MaxArgumentBytes: 32, MaxCommandBytes: 100}

// parseInFragments feeds input to a parser fragmentBytes at a time. It returns
// one entry for each command or error, and stops after a protocol error.
func parseInFragments(input string, fragmentBytes int) (entries [][]string) {
	parser := Parser{Limits: testLimits}
	var buffer []byte
	for {
		args, consumed, err := parser.Parse(nil, buffer)
		var entry []string
		for _, argument := range args {
			entry = append(entry, string(argument))
		}
		// The copy moves the buffer, as a connection does when it compacts or grows it.
		buffer = []byte(string(buffer[consumed:]))
		var protocolError *ProtocolError
		switch {
		case errors.Is(err, ErrIncomplete):
			if input == "" {
				return entries
			}
			size := min(fragmentBytes, len(input))
			buffer, input = append(buffer, input[:size]...), input[size:]
		case errors.As(err, &protocolError):
			return append(entries, []string{err.Error()})
		case err != nil:
			entries = append(entries, []string{err.Error()})
		case entry != nil:
			entries = append(entries, entry)
		}
	}
}

func encodeCommand(args ...string) string {
	var writer Writer
	writer.WriteCommand(args...)
	return string(writer.Bytes())
}

var parserCases = []struct {
	name     string
	input    string
	expected [][]string
}{
	{"pipeline", encodeCommand("SET", "k", "a\r\nb") + encodeCommand("GET", ""), [][]string{{"SET", "k", "a\r\nb"}, {"GET", ""}}},
	{"empty commands", "*0\r\n*-1\r\n\r\n  \nPING\n", [][]string{{"PING"}}},
	{"inline", "SET  k \"a\\x41\\n b\" 'it\\'s' \"\"\r\n", [][]string{{"SET", "k", "aA\n b", "it's", ""}}},
	{"open quote", "GET \"k\r\n", [][]string{{"ERR Protocol error: unbalanced quotes in request"}}},
	{"text after quote", "GET \"k\"x\r\n", [][]string{{"ERR Protocol error: unbalanced quotes in request"}}},
	{"long inline", strings.Repeat("a", 200), [][]string{{"ERR Protocol error: too big inline request"}}},
	{"bad count", "*x\r\n", [][]string{{"ERR Protocol error: invalid multibulk length"}}},
	{"endless count", "*" + strings.Repeat("0", 30), [][]string{{"ERR Protocol error: invalid multibulk length"}}},
	{"bad prefix", "*1\r\n:1\r\n", [][]string{{"ERR Protocol error: expected '$', got ':'"}}},
	{"negative length", "*1\r\n$-1\r\n", [][]string{{"ERR Protocol error: invalid bulk length"}}},
	{"huge length", "*1\r\n$99999999999999999999\r\n", [][]string{{"ERR Protocol error: invalid bulk length"}}},
	{"bad terminator", "*1\r\n$1\r\nabc", [][]string{{"ERR Protocol error: invalid CRLF in request"}}},
	{
		"oversized argument", encodeCommand("SET", strings.Repeat("k", 33), "v") + encodeCommand("PING"),
		[][]string{{"ERR argument size in bytes is 33, which exceeds the limit of 32"}, {"PING"}},
	},
	{
		"too many arguments", encodeCommand(strings.Split("abcdefghi", "")...) + encodeCommand("PING"),
		[][]string{{"ERR argument count is 9, which exceeds the limit of 8"}, {"PING"}},
	},
	{
		"oversized command", encodeCommand(strings.Fields(strings.Repeat(strings.Repeat("k", 32)+" ", 4))...) + encodeCommand("PING"),
		[][]string{{"ERR command size in bytes is 119, which exceeds the limit of 100"}, {"PING"}},
	},
}

func TestParserIsIndependentOfFragmentation(t *testing.T) {
	for _, testCase := range parserCases {
		t.Run(testCase.name, func(t *testing.T) {
			for fragmentBytes := 1; fragmentBytes <= len(testCase.input); fragmentBytes++ {
				require.Equal(t, testCase.expected, parseInFragments(testCase.input, fragmentBytes), "fragmentBytes=%d", fragmentBytes)
			}
		})
	}
}

func TestParserDoesNotAllocate(t *testing.T) {
	parser := Parser{Limits: testLimits}
	input := []byte(encodeCommand("SET", "key", "value"))
	args := make([][]byte, 0, 3)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		args, _, _ = parser.Parse(args[:0], input)
	}))
	require.Len(t, args, 3)
}

func FuzzParser(f *testing.F) {
	for _, testCase := range parserCases {
		f.Add(testCase.input, uint8(3))
	}
	f.Fuzz(func(t *testing.T, input string, fragmentBytes uint8) {
		require.Equal(t, parseInFragments(input, len(input)), parseInFragments(input, int(fragmentBytes)+1))
	})
}

func BenchmarkParseSet(b *testing.B) {
	parser := Parser{Limits: Limits{MaxArgumentCount: 8, MaxArgumentBytes: 1024, MaxCommandBytes: 1024}}
	input := []byte(encodeCommand("SET", "player:{1234567}:profile", strings.Repeat("v", 256)))
	var args [][]byte
	for b.Loop() {
		args, _, _ = parser.Parse(args[:0], input)
	}
}
