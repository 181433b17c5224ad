package injector

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

type faultKind struct {
	name string
	// needsHooks marks a fault that needs a binary built with the failpoints tag.
	needsHooks bool
	// destroysData limits the fault to one replica of a group at full strength. Any other fault may hit a majority.
	destroysData bool
	// targetsRouters leaves the fault out of a cluster without routers.
	targetsRouters bool
	// targetsZone makes the fault hit the replica with the same index in every group.
	targetsZone bool
	inject      func(*fault, context.Context) error
}

var faultKinds = []faultKind{
	{name: "kill", inject: (*fault).kill},
	{name: "terminate", inject: (*fault).terminate},
	{name: "pause", inject: (*fault).pause},
	{name: "stale-leader", inject: (*fault).deposeIdleLeader},
	{name: "partition", inject: (*fault).partition},
	{name: "one-way-partition", inject: (*fault).partitionOneWay},
	{name: "link", inject: (*fault).failLink},
	{name: "one-way-link", inject: (*fault).failLinkOneWay},
	{name: "power-loss", needsHooks: true, inject: (*fault).cutPower},
	{name: "empty-disk", destroysData: true, inject: (*fault).emptyDisk},
	{name: "old-disk", destroysData: true, inject: (*fault).restoreOldDisk},
	{name: "clock-jump", needsHooks: true, inject: (*fault).jumpClock},
	{name: "clock-stop", needsHooks: true, inject: (*fault).stopClock},
	{name: "clock-drift", needsHooks: true, inject: (*fault).driftClock},
	{name: "clock-zone", needsHooks: true, targetsZone: true, inject: (*fault).shiftZoneClocks},
	{name: "kill-router", targetsRouters: true, inject: (*fault).kill},
	{name: "terminate-router", targetsRouters: true, inject: (*fault).terminate},
	{name: "pause-router", targetsRouters: true, inject: (*fault).pauseRouter},
}

// ListFaultNames returns the names of all faults.
func ListFaultNames() (names []string) {
	for _, kind := range faultKinds {
		names = append(names, kind.name)
	}
	return names
}

// selectFaultKinds returns the named kinds, or without names all that the binary supports.
func selectFaultKinds(names []string, hasHooks bool) (kinds []faultKind, err error) {
	if len(names) == 0 {
		return slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return kind.needsHooks && !hasHooks }), nil
	}
	for _, name := range names {
		index := slices.Index(ListFaultNames(), strings.ToLower(name))
		if index < 0 {
			return nil, fmt.Errorf("unknown fault %q, expected one of %s", name, strings.Join(ListFaultNames(), ", "))
		}
		if faultKinds[index].needsHooks && !hasHooks {
			return nil, fmt.Errorf("fault %s needs a binary built with -tags failpoints", name)
		}
		kinds = append(kinds, faultKinds[index])
	}
	return kinds, nil
}
