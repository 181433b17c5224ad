package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

func TestTagsFileReadsAlikeInEveryEncoding(t *testing.T) {
	for _, text := range []string{"a\nb", "\ufeffa\r\n\ufeffb", "\ufeffa\r\n\r\nb\r\n", "a\rb\r{a}:key", " a\t\nb \n", "\xff\xfea\x00\r\x00\n\x00b\x00"} {
		tagKeys, _, err := ParseTagsFile(strings.NewReader(text))
		require.NoError(t, err)
		require.Equal(t, "[a b]", fmt.Sprintf("%s", tagKeys), "%q", text)
	}
	for text, expected := range map[string]string{"\r\n": "no hash tag", "a\r\n{b},{c}": "line 2"} {
		_, _, err := ParseTagsFile(strings.NewReader(text))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseTagsFile(f *testing.F) {
	f.Add("\ufeffa\r\n{a}:b\n\xff{}")
	f.Fuzz(func(t *testing.T, text string) {
		tagKeys, _, _ := ParseTagsFile(strings.NewReader(text))
		tags := map[string]bool{"": true}
		for _, key := range tagKeys {
			tags[string(slot.FindHashTag(key))] = true
		}
		require.Len(t, tags, len(tagKeys)+1)
	})
}
