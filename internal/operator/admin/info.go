package admin

import (
	"context"
	"fmt"
	"strings"
)

// ParseInfo returns the fields of an INFO or CLUSTER INFO reply.
func ParseInfo(text string) map[string]string {
	fields := map[string]string{}
	for line := range strings.Lines(text) {
		if name, value, ok := strings.Cut(line, ":"); ok {
			fields[name] = strings.TrimSpace(value)
		}
	}
	return fields
}

// ReadInfo returns the fields of one INFO section of the node at address.
func (c *Client) ReadInfo(ctx context.Context, address, section string) (map[string]string, error) {
	reply, err := c.Do(ctx, address, "INFO", section)
	if err != nil {
		return nil, fmt.Errorf("INFO %s on %s: %w", section, address, err)
	}
	return ParseInfo(string(reply.Bytes)), nil
}
