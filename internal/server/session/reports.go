package session

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/redis/command"
)

// MatchParameters returns the reply to CONFIG GET.
func MatchParameters(parameters []Field, patterns [][]byte) ([]Field, error) {
	if err := command.CheckNamePatternSize(len(bytes.Join(patterns, []byte(" ")))); err != nil {
		return nil, err
	}
	var matches []Field
	for _, parameter := range parameters {
		isMatch := func(pattern []byte) bool {
			return command.MatchGlob(bytes.ToLower(pattern), []byte(parameter[0].(string)))
		}
		if slices.ContainsFunc(patterns, isMatch) {
			matches = append(matches, Field{parameter[0], fmt.Sprint(parameter[1])})
		}
	}
	return matches, nil
}

// IsSectionSelected reports whether INFO with the arguments names includes a section.
func IsSectionSelected(title string, isDefault bool, names [][]byte) bool {
	return len(names) == 0 && isDefault || slices.ContainsFunc(names, func(name []byte) bool {
		return IsAnyKeyword(name, strings.ToLower(title), "all", "everything") || isDefault && command.IsKeyword(name, "default")
	})
}

// FormatSection returns a section of the reply to INFO.
func FormatSection(title string, fields []Field) string {
	text := fmt.Appendf(nil, "# %s\r\n", title)
	for _, field := range fields {
		text = fmt.Appendf(text, "%s:%v\r\n", field[0], field[1])
	}
	return string(text)
}
