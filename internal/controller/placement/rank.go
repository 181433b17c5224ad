package placement

import "slices"

// spareRank holds what decides between the spares for one position in a group.
type spareRank struct {
	isUnacceptable bool
	// risk is that of the group with the spare, which has location.
	risk     Risk
	location Location
	// isFormer is true on the machine that the replica leaves, which may be failing or about to be retired.
	isFormer, isAvoided, isBusy bool
	// spareCount and replicaCount are those of the machine.
	zoneSpareCount, spareCount, replicaCount int
	// sharing is the result of Sharing.RankMachine, and scatterGain that of candidate.
	sharing, scatterGain int
}

func (r spareRank) isBetterThan(other spareRank) bool {
	first, second := r.listCriteria(), other.listCriteria()
	return slices.Compare(first[:], second[:]) < 0
}

// listCriteria returns the most important first. Lower is better.
func (r spareRank) listCriteria() [12]int {
	return [...]int{
		countTrue(r.isUnacceptable),
		r.risk.Machine.MemberCount,
		r.risk.Zone.MemberCount,
		countTrue(r.location.Machine == "", r.location.Zone == ""),
		countTrue(r.isFormer),
		countTrue(r.isAvoided),
		countTrue(r.isBusy),
		-r.scatterGain,
		// Taking from the largest domains leaves spares in as many as possible.
		-r.zoneSpareCount,
		-r.spareCount,
		r.sharing,
		r.replicaCount,
	}
}

func countTrue(conditions ...bool) (count int) {
	for _, isTrue := range conditions {
		if isTrue {
			count++
		}
	}
	return count
}
