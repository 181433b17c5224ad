package command

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const specialCharacters = `*?[\`

// hasFixedTag reports whether every key that matches pattern has the pattern's
// own hash tag, which holds if no wildcard precedes the end of that tag.
func hasFixedTag(pattern []byte) bool {
	if tag := slot.FindHashTag(pattern); len(tag) < len(pattern) {
		pattern = pattern[:bytes.IndexByte(pattern, '{')+1+len(tag)]
	}
	return !bytes.ContainsAny(pattern, specialCharacters)
}

// patternBytesPerStep converts the work of matching to the steps of Context.CountSteps.
const patternBytesPerStep = 64

// MatchGlob reports whether text matches a pattern in the syntax of KEYS:
// *, ?, [set], [^set], [a-z] and backslash escapes.
func MatchGlob(pattern, text []byte) bool { return matchGlob(pattern, text, func(int) {}) }

// CountBacktrackedBytes returns the size of the part of pattern that MatchGlob may compare at each position of a text.
func CountBacktrackedBytes(pattern []byte) int {
	_, rest, _ := bytes.Cut(pattern, []byte("*"))
	if rest = bytes.TrimLeft(rest, "*"); !bytes.ContainsAny(rest, specialCharacters) {
		return 0
	}
	return len(rest)
}

// MaxNamePatternBytes bounds the patterns of a command that matches them with each of the server's own names.
const MaxNamePatternBytes = 4 << 10

// CheckNamePatternSize applies MaxNamePatternBytes.
func CheckNamePatternSize(byteCount int) error {
	if byteCount > MaxNamePatternBytes {
		return Errorf("ERR pattern size in bytes is %d, which exceeds the limit of %d", byteCount, MaxNamePatternBytes)
	}
	return nil
}

func matchGlob(pattern, text []byte, countSteps func(int)) bool {
	return MatchGlobWhile(pattern, text, func(stepCount int) bool {
		countSteps(stepCount)
		return true
	})
}

// MatchGlobWhile is MatchGlob that reports its work, and returns false as soon as shouldContinue does.
// It backtracks only to the last star, and searches for the literal text after it. So it takes
// O(len(pattern) * len(text)) only if that text occurs often and the rest fails late.
func MatchGlobWhile(pattern, text []byte, shouldContinue func(stepCount int) bool) bool {
	var patternAfterStar, literal, textAtStar []byte
	hasStar, workBytes := false, 0
	for len(text) > 0 {
		if workBytes >= 16*patternBytesPerStep {
			if !shouldContinue(workBytes / patternBytesPerStep) {
				return false
			}
			workBytes = 0
		}
		if len(pattern) > 0 && pattern[0] == '*' {
			patternAfterStar, textAtStar, hasStar = bytes.TrimLeft(pattern, "*"), text, true
			literalLength := bytes.IndexAny(patternAfterStar, specialCharacters)
			if literalLength < 0 {
				return bytes.HasSuffix(text, patternAfterStar)
			}
			literal = patternAfterStar[:literalLength]
		} else if rest, isMatch := matchCharacter(pattern, text[0]); isMatch {
			workBytes += len(pattern) - len(rest)
			pattern, text = rest, text[1:]
			continue
		} else if hasStar {
			workBytes += len(pattern) - len(rest)
			textAtStar = textAtStar[1:]
		} else {
			return false
		}
		offset := bytes.Index(textAtStar, literal)
		if offset < 0 {
			return false
		}
		textAtStar, workBytes = textAtStar[offset:], workBytes+1+len(literal)
		pattern, text = patternAfterStar[len(literal):], textAtStar[len(literal):]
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
