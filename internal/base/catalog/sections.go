package catalog

import (
	"encoding/json"
	"fmt"
	"maps"
	"unicode/utf8"
)

// RequiredWatches names the keys that EXEC may write only if its connection watches them.
var RequiredWatches = defineSection[KeyPatterns]("required_watches", backedUp)

// RequiredIdentities names the keys that only REQUEST and ONCE may write. It needs clusterversion.RequestIdentities.
var RequiredIdentities = defineSection[KeyPatterns]("required_identities", backedUp)

// PatternSection is a section that restricts the writes to some keys.
type PatternSection struct {
	Section[KeyPatterns]
	// FlagName is the flag of `slotkv settings` that adds a pattern, and Restriction completes its help text.
	FlagName, Restriction string
}

// PatternSections lists all of them.
var PatternSections = []PatternSection{
	{RequiredWatches, "require-watch", "EXEC may write only if its connection watches them"},
	{RequiredIdentities, "require-identity", "only a client package, REQUEST or ONCE may write"},
}

// Value is the decoded form of a section. A later release may add fields to it, but may not change their types.
type Value interface{ Validate() error }

// Section gives typed access to one section.
type Section[V Value] struct{ name string }

// backupPolicy says whether a section describes the data, and so belongs in a backup, or only this cluster.
type backupPolicy bool

const (
	backedUp    backupPolicy = true
	clusterOnly backupPolicy = false
)

type sectionDefinition struct {
	validate func(encoded []byte) error
	backup   backupPolicy
}

var definitionsByName = map[string]sectionDefinition{}

func defineSection[V Value](name string, backup backupPolicy) Section[V] {
	definitionsByName[name] = sectionDefinition{backup: backup, validate: func(encoded []byte) error {
		var value V
		if err := json.Unmarshal(encoded, &value); err != nil {
			return fmt.Errorf("the value of catalog section %q is malformed: %w", name, err)
		}
		return value.Validate()
	}}
	return Section[V]{name}
}

// SelectBackedUpSections returns the part of c that a backup holds.
func (c Catalog) SelectBackedUpSections() Catalog {
	selected := maps.Clone(c)
	maps.DeleteFunc(selected, func(name string, _ Revision) bool { return definitionsByName[name].backup != backedUp })
	return selected
}

// Validate precedes the proposal of a change, so that its effect does not depend on the release that applies it.
func (c Change) Validate() error {
	validate := definitionsByName[c.Section].validate
	if validate == nil {
		return fmt.Errorf("the catalog has no section %q", c.Section)
	}
	return validate(c.Value)
}

// GetName returns the Change.Section of s.
func (s Section[V]) GetName() string { return s.name }

// DecodeValue returns the zero value if the section was never set.
func (s Section[V]) DecodeValue(c Catalog) (value V) {
	if revision, isSet := c[s.name]; isSet {
		if err := json.Unmarshal(revision.Value, &value); err != nil {
			panic(fmt.Sprintf("catalog: section %q of version %d has not passed Change.Validate: %v", s.name, revision.Version, err))
		}
	}
	return value
}

// NewChange returns the change that replaces the section of current by value.
func (s Section[V]) NewChange(current Catalog, value V) Change {
	encoded, _ := json.Marshal(value) // The type of every section is encodable.
	return Change{Section: s.name, Value: encoded, PreviousVersion: current[s.name].Version}
}

// Each write of a transaction is matched with every pattern.
const (
	maxPatternCount = 64
	maxPatternBytes = 256
)

// KeyPatterns are glob patterns in the syntax of KEYS.
type KeyPatterns []string

// Validate implements Value.
func (p KeyPatterns) Validate() error {
	if len(p) > maxPatternCount {
		return fmt.Errorf("there are %d key patterns, expected at most %d", len(p), maxPatternCount)
	}
	for _, pattern := range p {
		if len(pattern) == 0 || len(pattern) > maxPatternBytes {
			return fmt.Errorf("key pattern %.40q has %d bytes, expected 1 to %d", pattern, len(pattern), maxPatternBytes)
		}
		if !utf8.ValidString(pattern) {
			return fmt.Errorf("key pattern %q is not valid UTF-8; match such bytes with ? or *", pattern)
		}
	}
	return nil
}
