package acl

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/redis/command"
)

// MaxRuleBytes bounds the text of a user's rules, and so the cost of a check.
const MaxRuleBytes = 8 << 10

// ParseRules reads the rules of ACL SETUSER, separated by white space. As in Redis, they start from no rights.
// It must not be called before the packages have registered their commands.
func ParseRules(text string) (*Rules, error) {
	if len(text) > MaxRuleBytes {
		return nil, fmt.Errorf("the rules have %d bytes, expected at most %d", len(text), MaxRuleBytes)
	}
	rules, isInSelector := &Rules{selectors: []selector{newSelector()}}, false
	for index, rule := range strings.FieldsFunc(text, func(character rune) bool { return strings.ContainsRune(" \t\r\n", character) }) {
		if rest, isStart := strings.CutPrefix(rule, "("); isStart && !isInSelector {
			rule, isInSelector, rules.selectors = rest, true, append(rules.selectors, newSelector())
		}
		target := &rules.selectors[0]
		if isInSelector {
			var isEnd bool
			rule, isEnd = strings.CutSuffix(rule, ")")
			target, isInSelector = &rules.selectors[len(rules.selectors)-1], !isEnd
		}
		if rule == "" {
			continue
		}
		if err := target.applyRule(rule); err != nil {
			return nil, fmt.Errorf("rule %d: %w", index+1, err)
		}
	}
	if isInSelector {
		return nil, errors.New("the last selector lacks its closing parenthesis")
	}
	return rules, nil
}

func newSelector() selector { return selector{allowsCommand: make([]bool, command.GetIDLimit())} }

var ruleAliases = map[string]string{"allkeys": "~*", "allchannels": "&*", "allcommands": "+@all", "nocommands": "-@all"}

func (s *selector) applyRule(rule string) error {
	keyword := strings.ToLower(rule)
	if alias, isAlias := ruleAliases[keyword]; isAlias {
		return s.applyRule(alias)
	}
	switch {
	case keyword == "resetkeys":
		s.keyPatterns, s.everyKeyAccess = nil, 0
	case keyword == "resetchannels":
		s.channelPatterns, s.allowsEveryChannel = nil, false
	case slices.Contains([]string{"on", "alldbs", "sanitize-payload"}, keyword): // ACL LIST prints these, and they always hold.
	case rule[0] == '~':
		return s.addKeyPattern(rule[1:], command.FullAccess)
	case rule[0] == '%':
		permissions, pattern, hasPattern := strings.Cut(rule[1:], "~")
		access := map[string]command.KeyAccess{
			"R": command.ReadAccess, "W": command.WriteAccess, "RW": command.FullAccess, "WR": command.FullAccess,
		}[strings.ToUpper(permissions)]
		if access == 0 || !hasPattern {
			return fmt.Errorf("%.64q does not start with %%R~, %%W~ or %%RW~", rule)
		}
		return s.addKeyPattern(pattern, access)
	case rule[0] == '&' && s.allowsEveryChannel && rule != "&*":
		return fmt.Errorf("%.64q has no effect after &*; put resetchannels before it", rule)
	case rule[0] == '&':
		s.channelPatterns, s.allowsEveryChannel = append(s.channelPatterns, []byte(rule[1:])), rule == "&*"
	case rule[0] == '+' || rule[0] == '-':
		return s.setCommands(keyword[1:], rule[0] == '+')
	default: // The rule is not quoted, because it may be a password.
		return errors.New("expected a rule for keys (~, %), channels (&) or commands (+, -); passwords are not set by rules")
	}
	return nil
}

func (s *selector) addKeyPattern(pattern string, access command.KeyAccess) error {
	if pattern == "*" {
		s.everyKeyAccess |= access
	} else if s.everyKeyAccess == command.FullAccess {
		return fmt.Errorf("key pattern %.64q has no effect after ~*; put resetkeys before it", pattern)
	}
	if index := slices.IndexFunc(s.keyPatterns, func(p keyPattern) bool { return string(p.pattern) == pattern }); index >= 0 {
		s.keyPatterns[index].access |= access
	} else {
		s.keyPatterns = append(s.keyPatterns, keyPattern{[]byte(pattern), access})
	}
	return nil
}

// setCommands takes "@category", "command" or "command|subcommand".
func (s *selector) setCommands(name string, isAllowed bool) error {
	category, isCategory := strings.CutPrefix(name, "@")
	if isCategory && category != "all" && !slices.Contains(command.Categories, category) {
		return fmt.Errorf("category %.64q is unknown, expected all or one of %s", category, strings.Join(command.Categories, ", "))
	}
	if !isCategory && command.FindByFullName([]byte(name)) == nil {
		return fmt.Errorf("slotkv has no command %.64q", name)
	}
	for _, container := range command.ListCommands() {
		for _, row := range append([]*command.Command{container}, container.Subcommands...) {
			if isCategory && (category == "all" || row.IsInCategory(category)) || row.FullName == name || container.Name == name {
				s.allowsCommand[row.ID] = isAllowed
			}
		}
	}
	return nil
}
