package clusterstate

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

// RetireController precedes the change of the controllers' Raft membership, which alone says who the members are.
type RetireController struct {
	Controller string `json:"controller"`
	Standby    string `json:"standby"`
}

func (c RetireController) apply(s *State, _ time.Time) ([]uint64, error) {
	if s.RetiredControllers[c.Controller] == c.Standby {
		return nil, nil
	}
	if s.RetiredControllers == nil {
		s.RetiredControllers = map[string]string{}
	}
	s.RetiredControllers[c.Controller] = c.Standby
	delete(s.RetiredControllers, c.Standby)
	s.recordEvent(api.EventMembership, nil, "the controllers start to replace %s by %s", c.Controller, c.Standby)
	return nil, nil
}

// GetControllerIdentity returns the address of a controller with the labels that it had when it last answered.
func (h *History) GetControllerIdentity(address string) api.NodeIdentity {
	return api.NodeIdentity{PeerAddress: address, Machine: h.Controllers[address].Machine, Zone: h.Controllers[address].Zone}
}

// Standby is a running controller outside the group.
type Standby struct {
	api.NodeIdentity
	// IsEmpty is set if it has no log, and so is not the process that was retired at its address.
	IsEmpty bool
}

// IsRetired reports whether standby is a replaced controller, which only an operator may choose again.
func (s *State) IsRetired(standby Standby) bool {
	return !standby.IsEmpty && s.RetiredControllers[standby.PeerAddress] != ""
}

// PlaceController chooses one of standbys to replace request.Controller in the group at addresses.
func (s *State) PlaceController(
	addresses []string, standbys []Standby, request api.ReplaceControllerRequest, now time.Time,
) (api.ControllerReplacement, error) {
	planner := s.NewPlanner()
	var retiredStandby string
	var candidates []api.NodeIdentity
	for _, standby := range standbys {
		switch _, isDraining := s.FindDrain(planner.Domains, standby.NodeIdentity); {
		case isDraining, slices.Contains(addresses, standby.PeerAddress), request.Standby != "" && standby.PeerAddress != request.Standby:
		case request.Standby == "" && s.IsRetired(standby):
			retiredStandby = standby.PeerAddress
		default:
			candidates = append(candidates, standby.NodeIdentity)
		}
	}
	kept := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return address == request.Controller })
	if len(candidates) == 0 && retiredStandby != "" {
		return api.ControllerReplacement{}, Refusef(
			"no standby can replace controller %s, because %s has the data of a replaced controller; "+
				"restart it with an empty directory, or run 'slotkv controller replace %[1]s --with %[2]s'",
			request.Controller, retiredStandby)
	} else if len(candidates) == 0 {
		return api.ControllerReplacement{}, Refusef(
			"no standby can replace controller %s; on a machine that is not draining, start 'slotkv controller' "+
				"with an empty directory and --controllers %s,%s",
			request.Controller, strings.Join(kept, ","), cmp.Or(request.Standby, "ITS-ADDRESS"))
	}
	firstCandidate := candidates[0].PeerAddress
	candidates = slices.DeleteFunc(candidates, func(standby api.NodeIdentity) bool { return s.IsStopReserved(standby.PeerAddress, now) })
	if len(candidates) == 0 {
		return api.ControllerReplacement{}, Refusef("standby %s is reserved for a stop, so it can replace controller %s only after its restart",
			firstCandidate, request.Controller)
	}
	var keptIdentities []api.NodeIdentity
	for _, address := range kept {
		identity := s.GetControllerIdentity(address)
		// A forecast passes addresses that include its earlier choices.
		if index := slices.IndexFunc(standbys, func(standby Standby) bool { return standby.PeerAddress == address }); index >= 0 {
			identity = standbys[index].NodeIdentity
		}
		keptIdentities = append(keptIdentities, identity)
	}
	choice := planner.ChooseController(keptIdentities, s.GetControllerIdentity(request.Controller), candidates)
	if !choice.IsAcceptable && !request.AllowsUnsafePlacement {
		return api.ControllerReplacement{}, Refusef(
			"replacing controller %s would put %s; start a standby elsewhere, or add --unsafe-placement",
			request.Controller, choice.Risk.Describe("controllers"))
	}
	standby := choice.Spares[0].PeerAddress
	return api.ControllerReplacement{
		Controller: request.Controller, Standby: standby, Addresses: slices.Sorted(slices.Values(append(kept, standby))),
	}, nil
}
