package controller

import (
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/controller/addresslist"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	announcementInterval = time.Second
	announcementTimeout  = 2 * time.Second
)

// listMemberAddresses includes the controllers that are joining or leaving.
func listMemberAddresses(status replica.Status) []string {
	addresses := slices.Clone(status.Addresses)
	for _, member := range status.Members {
		addresses = append(addresses, member.Address)
	}
	return addresslist.Merge(addresses)
}

// listChangedAddresses returns nil until a controller has been replaced, so that nodes keep their aliases of the addresses.
func (c *controller) listChangedAddresses() []string {
	var hasChanged bool
	c.machine.read(func(state *clusterstate.State) { hasChanged = len(state.RetiredControllers) > 0 })
	if !hasChanged {
		return nil
	}
	return listMemberAddresses(c.replica.GetStatus())
}

// followGroup keeps Config.AddressList current until ctx ends. Outside the group, it offers this controller as a standby.
func (c *controller) followGroup(ctx context.Context) error {
	// Nodes report to a new member only after their next heartbeat, so it copies the registries a little longer.
	var copiesUntil time.Time
	for delay := time.Duration(0); clock.Sleep(ctx, delay) == nil; delay = announcementInterval {
		status := c.replica.GetStatus()
		if status.Leader != "" && slices.Contains(status.Addresses, c.config.Endpoint.GetAddress()) {
			c.config.AddressList.AdoptAddresses(listMemberAddresses(status))
			if time.Now().Before(copiesUntil) {
				c.copyRegistries(ctx, listMemberAddresses(status))
			}
		} else if c.announceStandby(ctx) {
			copiesUntil = time.Now().Add(2 * nodeTimeout)
		}
	}
	return nil
}

// announceStandby reports whether a leader has answered whose group excludes this controller.
func (c *controller) announceStandby(ctx context.Context) (isStandby bool) {
	ownAddress, list := c.config.Endpoint.GetAddress(), c.config.AddressList
	callContext, cancel := context.WithTimeout(ctx, announcementTimeout)
	defer cancel()
	addresses, err := api.AnnounceStandby.CallLeader(callContext, list.GetGroup(), ownAddress)
	if err != nil {
		list.FindGroup(ctx, list.GetAddresses())
		return false
	}
	isStandby = !slices.Contains(addresses, ownAddress)
	if isStandby || !addresslist.AreEqual(addresses, c.config.Controllers) {
		list.AdoptAddresses(addresses)
		c.replica.SetPeers(addresslist.Merge(addresses, []string{ownAddress}))
		c.copyRegistries(ctx, addresses)
	}
	return isStandby
}

// copyRegistries keeps the records that fence old replicas from being lost with the controllers that received them.
func (c *controller) copyRegistries(ctx context.Context, addresses []string) {
	if err := replica.CopyRegistries(ctx, c.config.Endpoint, addresses); err != nil && ctx.Err() == nil {
		c.config.Logger.Warn("cannot copy the generations of the shards from the other controllers", "error", err)
	}
}
