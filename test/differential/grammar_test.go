//go:build extended

package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// A template describes the arguments of a command, separated by spaces:
//
//	word     itself
//	<name>   a value from placeholders[name]
//	a|b      one of the alternatives
//	[ ... ]  an optional group; [ ... ]* repeats it 0 to 4 times, [ ... ]+ up to 300
type template struct {
	text    string
	compare comparison // nil means identical bytes
	// isFixed disables mutation, for commands whose invalid forms may block,
	// exhaust memory or depend on the clock.
	isFixed bool
}

var (
	// families maps a name to its templates. Each file adds its own in init.
	families     = map[string][]template{}
	placeholders = map[string]func(*rand.Rand) string{}
)

// addTemplates adds templates that share a comparison to a family.
func addTemplates(family string, compare comparison, texts ...string) {
	for _, text := range texts {
		families[family] = append(families[family], template{text: text, compare: compare})
	}
}

func addFixedTemplates(family string, compare comparison, texts ...string) {
	for _, text := range texts {
		families[family] = append(families[family], template{text: text, compare: compare, isFixed: true})
	}
}

// addChoices defines a placeholder as one of choices, which may be placeholders themselves.
func addChoices(name string, choices ...string) {
	placeholders[name] = func(random *rand.Rand) string { return expandWord(random, pickOne(random, choices)) }
}

func pickOne[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }

var invalidArguments = []string{"", "abc", "1.5", "9223372036854775808", "-9223372036854775809", " 1", "-0", "+1", "01", "nan"}

// generate expands the template, and sometimes makes the result invalid.
func (t template) generate(random *rand.Rand) []string {
	args := expandWords(random, strings.Fields(t.text))
	if t.isFixed {
		return args
	}
	switch index := random.IntN(len(args)); random.IntN(25) {
	case 0:
		return args[:index+1]
	case 1:
		return append(args, pickOne(random, invalidArguments))
	case 2, 3:
		// Valkey 9.1 accepts any word for FIELDS in some commands; slotkv does not.
		if index > 0 && !strings.HasPrefix(args[index], keyPrefix) && args[index] != "fields" {
			args[index] = pickOne(random, invalidArguments)
		}
	}
	return args
}

func expandWords(random *rand.Rand, words []string) (args []string) {
	for len(words) > 0 {
		if words[0] != "[" {
			args, words = append(args, expandWord(random, words[0])), words[1:]
			continue
		}
		depth := 0
		end := slices.IndexFunc(words, func(word string) bool {
			if word == "[" {
				depth++
			} else if word[0] == ']' {
				depth--
			}
			return depth == 0
		})
		for range random.IntN(1 + map[string]int{"]": 1, "]*": 4, "]+": 300}[words[end]]) {
			args = append(args, expandWords(random, words[1:end])...)
		}
		words = words[end+1:]
	}
	return args
}

func expandWord(random *rand.Rand, word string) string {
	word = pickOne(random, strings.Split(word, "|"))
	if !strings.HasPrefix(word, "<") || !strings.HasSuffix(word, ">") {
		return word
	}
	generate := placeholders[word[1:len(word)-1]]
	if generate == nil {
		panic(fmt.Sprintf("placeholder %s is not defined", word))
	}
	return generate(random)
}
