package placement

import (
	"cmp"
	"fmt"
)

// Concentration is the machine or the zone that holds most members of a group.
type Concentration struct {
	Name string
	// MemberCount includes the UnknownCount members that may be anywhere.
	MemberCount, UnknownCount int
	// ExcessCount is the number of members beyond what the rule allows.
	ExcessCount int
}

// Risk says how far a group is from the rule.
type Risk struct {
	Machine, Zone Concentration
	groupSize     int
}

// AssessRisk returns the risk of a group whose members have locations.
func (d *Domains) AssessRisk(locations []Location) Risk {
	return Risk{
		Machine:   findConcentration(locations, len(d.machines), func(l Location) string { return l.Machine }),
		Zone:      findConcentration(locations, len(d.zones), func(l Location) string { return l.Zone }),
		groupSize: len(locations),
	}
}

func findConcentration(locations []Location, domainCount int, getName func(Location) string) (c Concentration) {
	countMembers := func(name string) (count int) {
		for _, location := range locations {
			if getName(location) == name {
				count++
			}
		}
		return count
	}
	for _, location := range locations {
		if name := getName(location); name != "" && countMembers(name) > c.MemberCount {
			c.Name, c.MemberCount = name, countMembers(name)
		}
	}
	c.UnknownCount = countMembers("")
	c.MemberCount += c.UnknownCount
	domainCount = max(domainCount, 1)
	allowedCount := max(len(locations)/2, (len(locations)+domainCount-1)/domainCount)
	c.ExcessCount = max(c.MemberCount-allowedCount, 0)
	return c
}

// IsSafe reports whether the group follows the rule.
func (r Risk) IsSafe() bool { return !r.Exceeds(Risk{}) }

// Exceeds reports whether r is worse than other for machines or for zones.
func (r Risk) Exceeds(other Risk) bool {
	return r.Machine.ExcessCount > other.Machine.ExcessCount || r.Zone.ExcessCount > other.Zone.ExcessCount
}

// Compare orders risks from the lowest to the highest. A machine fails more often than a zone.
func (r Risk) Compare(other Risk) int {
	return cmp.Or(cmp.Compare(r.Machine.ExcessCount, other.Machine.ExcessCount), cmp.Compare(r.Zone.ExcessCount, other.Zone.ExcessCount))
}

// Describe names the domain of a risk that is not safe. members is a plural, such as "replicas".
func (r Risk) Describe(members string) string {
	kind, worst := "machine", r.Machine
	if worst.ExcessCount == 0 {
		kind, worst = "zone", r.Zone
	}
	if worst.UnknownCount > 0 {
		return fmt.Sprintf("possibly %d of %d %s in one %s, because --%[4]s is not set for %d",
			worst.MemberCount, r.groupSize, members, kind, worst.UnknownCount)
	}
	return fmt.Sprintf("%d of %d %s in %s %s", worst.MemberCount, r.groupSize, members, kind, worst.Name)
}
