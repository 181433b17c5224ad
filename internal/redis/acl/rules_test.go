package acl

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
)

func TestErrorsQuoteNoPassword(t *testing.T) {
	for _, text := range []string{"+get >hunter2", "#hunter2", "(+get <hunter2)"} {
		_, err := ParseRules(text)
		require.ErrorContains(t, err, "passwords are not set by rules")
		require.NotContains(t, err.Error(), "hunter2")
	}
}

// A rule that only removes rights never allows a command that was denied without it.
func FuzzRules(f *testing.F) {
	f.Add("+@all -del ~a* %R~b (+set %W~[c-d]) &x", "mset a 1 b 2")
	f.Add("allcommands resetkeys ( )", "once t 1 eval s 1 a")
	f.Add("+@read +sort ~*", "sort a store")
	f.Fuzz(func(t *testing.T, text, line string) {
		rules, err := ParseRules(text)
		args := bytes.Fields([]byte(line))
		if err != nil || len(args) == 0 {
			return
		}
		cmd, err := command.Lookup(args)
		if err != nil {
			return
		}
		verdict := rules.CheckCommand(cmd, args)
		if narrowed, err := ParseRules(text + " resetkeys -@write"); err == nil && verdict != Allowed {
			require.NotEqual(t, Allowed, narrowed.CheckCommand(cmd, args))
		}
	})
}
