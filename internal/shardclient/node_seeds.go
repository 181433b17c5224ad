package shardclient

import "slices"

// ListNodeSeeds returns the client addresses of a few reachable nodes, and then Config.Seeds.
func (c *Client) ListNodeSeeds() (addresses []string) {
	for _, replica := range c.anyNode.listReachableReplicas() {
		addresses = append(addresses, replica.Address)
	}
	for _, seed := range c.config.Seeds {
		if !slices.Contains(addresses, seed) {
			addresses = append(addresses, seed)
		}
	}
	return addresses
}
