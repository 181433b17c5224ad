package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
	"github.com/spf13/pflag"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

const configFlag = "config"

// loadConfiguration gives each flag that the command line did not set its value from the variable
// SLOTKV_<FLAG_NAME>, or else from the config file.
func loadConfiguration(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "SLOTKV_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := strings.TrimSpace(os.Getenv(variable)); value != "" && !flag.Changed && err == nil {
			if err = flags.Set(flag.Name, value); err != nil {
				err = fmt.Errorf("environment variable %s: %w", variable, err)
			}
		}
	})
	path := flags.Lookup(configFlag).Value.String()
	if err != nil || path == "" {
		return err
	}
	content, err := fsutil.ReadTextFile(path)
	if err != nil {
		return err
	}
	if line, err := applyConfigFile(flags, content); err != nil {
		return fmt.Errorf("%s:%d: %w", path, line, err)
	}
	return nil
}

// applyConfigFile sets flags from a flat TOML document. With an error it returns the line.
func applyConfigFile(flags *pflag.FlagSet, content []byte) (line int, err error) {
	var parser unstable.Parser
	parser.Reset(content)
	lineOfKey := map[string]int{}
	for parser.NextExpression() {
		expression := parser.Expression()
		var keyParts []string
		for key := expression.Key(); key.Next(); {
			keyParts = append(keyParts, string(key.Node().Data))
			line = parser.Shape(key.Node().Raw).Start.Line
		}
		key := strings.Join(keyParts, ".")
		flag := flags.Lookup(strings.ToLower(strings.ReplaceAll(key, "_", "-")))
		switch {
		case expression.Kind != unstable.KeyValue:
			return line, fmt.Errorf("unexpected table [%s]; write every key at the top level", key)
		case flag == nil || flag.Name == configFlag || flag.Name == "help":
			return line, fmt.Errorf("unknown key %q; the keys are the flag names that --help lists", key)
		case lineOfKey[flag.Name] != 0:
			return line, fmt.Errorf("key %q is already set on line %d", key, lineOfKey[flag.Name])
		case expression.Value().Kind == unstable.Array && flag.Value.Type() != "stringSlice":
			return line, fmt.Errorf("key %q takes one value, not an array", key)
		}
		lineOfKey[flag.Name] = line
		if flag.Changed {
			continue
		}
		value, err := formatConfigValue(expression.Value())
		if err == nil {
			err = flags.Set(flag.Name, value)
		}
		if err != nil {
			return line, fmt.Errorf("key %q: %w", key, err)
		}
	}
	if syntaxErr, isSyntaxErr := errors.AsType[*unstable.ParserError](parser.Error()); isSyntaxErr {
		line = parser.Shape(parser.Range(syntaxErr.Highlight)).Start.Line
		return line, fmt.Errorf("invalid TOML (text values need quotes): %w", syntaxErr)
	}
	return line, parser.Error()
}

// formatConfigValue returns a TOML value as it would be written after its flag.
func formatConfigValue(value *unstable.Node) (string, error) {
	switch value.Kind {
	case unstable.InlineTable:
		return "", errors.New("the value is a table")
	case unstable.Array:
		var items []string
		for children := value.Children(); children.Next(); {
			item, err := formatConfigValue(children.Node())
			if err != nil {
				return "", err
			}
			items = append(items, item)
		}
		return strings.Join(items, ","), nil
	default:
		return strings.TrimSpace(string(value.Data)), nil
	}
}
