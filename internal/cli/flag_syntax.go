package cli

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// correctFlagSyntax makes the flags of cmd and of its subcommands read values as people write them,
// whether they come from the command line, the environment or a file.
func correctFlagSyntax(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		switch strings.TrimRight(flag.Value.Type(), "0123456789") {
		case "int", "uint":
			flag.Value = decimalValue{flag.Value}
		case "float":
			flag.Value = finiteValue{flag.Value}
		case "stringSlice":
			// The help text omits an empty default only for pflag's own types.
			if flag.Value = (trimmedListValue{flag.Value}); flag.DefValue == "[]" {
				flag.DefValue = ""
			}
		}
		if slices.Contains(targetFlagNames, flag.Name) {
			flag.Value = singleValue{flag.Value, flag}
		}
	})
	for _, subcommand := range cmd.Commands() {
		correctFlagSyntax(subcommand)
	}
}

// targetFlagNames select what a command acts on, so a second value must not silently replace the first.
var targetFlagNames = []string{"dir", "plan", "resume", "shard", "tag", "tags-file", "to", "to-time", "with"}

// singleValue refuses a second value that differs from the first.
type singleValue struct {
	pflag.Value
	flag *pflag.Flag
}

func (v singleValue) Set(text string) error {
	previous := v.String()
	err := v.Value.Set(text)
	if err == nil && v.flag.Changed && v.String() != previous {
		return fmt.Errorf("it takes one value, and is already %q", previous)
	}
	return err
}

// decimalValue is an integer whose leading zeros do not select base 8.
type decimalValue struct{ pflag.Value }

var leadingZerosPattern = regexp.MustCompile(`^([+-]?)0[0_]*(\d)`)

func (v decimalValue) Set(text string) error {
	return v.Value.Set(leadingZerosPattern.ReplaceAllString(strings.TrimSpace(text), "$1$2"))
}

// finiteValue refuses NaN, which passes every check of a range, and infinity.
type finiteValue struct{ pflag.Value }

func (v finiteValue) Set(text string) error {
	text = strings.TrimSpace(text)
	if number, err := strconv.ParseFloat(text, 64); err != nil || math.IsNaN(number) || math.IsInf(number, 0) {
		return errors.New("expected a number such as 1500 or 1.5")
	}
	return v.Value.Set(text)
}

// trimmedListValue ignores spaces around the items of a list, and empty items.
type trimmedListValue struct{ pflag.Value }

func (v trimmedListValue) Set(text string) error {
	if err := v.Value.Set(strings.TrimSpace(strings.ReplaceAll(text, "\n", ","))); err != nil {
		return err
	}
	list := v.Value.(pflag.SliceValue)
	items := list.GetSlice()
	for index, item := range items {
		items[index] = strings.TrimSpace(item)
	}
	return list.Replace(slices.DeleteFunc(items, func(item string) bool { return item == "" }))
}
