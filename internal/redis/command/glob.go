package command

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/base/slot"
)

// hasFixedTag reports whether every key that matches pattern has the pattern's
// own hash tag, which holds if no wildcard precedes the end of that tag.
func hasFixedTag(pattern []byte) bool {
	if tag := slot.FindHashTag(pattern); len(tag) < len(pattern) {
		pattern = pattern[:bytes.IndexByte(pattern, '{')+1+len(tag)]
	}
	return !bytes.ContainsAny(pattern, `*?[\`)
}

// MatchGlob reports whether text matches a pattern in the syntax of KEYS:
// *, ?, [set], [^set], [a-z] and backslash escapes. It backtracks only to the
// last star, so its time is O(len(pattern) * len(text)).
func MatchGlob(pattern, text []byte) bool {
	var patternAfterStar, textAtStar []byte
	hasStar := false
	for len(text) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			patternAfterStar, textAtStar, hasStar = pattern, text, true
			continue
		}
		if rest, isMatch := matchCharacter(pattern, text[0]); isMatch {
			pattern, text = rest, text[1:]
			continue
		}
		if !hasStar {
			return false
		}
		textAtStar = textAtStar[1:]
		pattern, text = patternAfterStar, textAtStar
	}
	for len(pattern) > 0 && pattern[0] == '*' {
		pattern = pattern[1:]
	}
	return len(pattern) == 0
}

// matchCharacter matches the first token of pattern, which is not a star.
func matchCharacter(pattern []byte, character byte) (rest []byte, isMatch bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return matchClass(pattern[1:], character)
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == character
	}
	return pattern[1:], pattern[0] == character
}

func matchClass(class []byte, character byte) (rest []byte, isMatch bool) {
	isNegated := len(class) > 0 && class[0] == '^'
	if isNegated {
		class = class[1:]
	}
	for len(class) > 0 {
		low, high, tokenLength := class[0], class[0], 1
		switch {
		case low == '\\' && len(class) > 1:
			low, high, tokenLength = class[1], class[1], 2
		case low == ']':
			return class[1:], isMatch != isNegated
		case len(class) > 2 && class[1] == '-':
			low, high, tokenLength = min(low, class[2]), max(low, class[2]), 3
		}
		isMatch = isMatch || low <= character && character <= high
		class = class[tokenLength:]
	}
	return nil, isMatch != isNegated
}
