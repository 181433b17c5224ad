package localcluster

import (
	"errors"
	"os"

	"github.com/slotkv/slotkv/internal/raft/replica"
)

// Temporary is a cluster on reserved ports in a new directory.
type Temporary struct {
	*Cluster
	ports *PortReservation
}

// CreateTemporary records a cluster under parentDirectory, or under the system's
// temporary directory if that is empty. It chooses layout.BasePort and starts nothing.
func CreateTemporary(parentDirectory string, layout Layout) (_ *Temporary, err error) {
	ports, err := ReserveBasePort(layout.CountNodes())
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			ports.Release()
		}
	}()
	layout.BasePort = ports.BasePort
	manifest, err := layout.BuildManifest()
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(parentDirectory, "slotkv-")
	if err != nil {
		return nil, err
	}
	cluster, err := Create(directory, manifest)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &Temporary{Cluster: cluster, ports: ports}, nil
}

// Abandon kills every process and keeps the directory.
func (t *Temporary) Abandon() error {
	defer t.ports.Release()
	return errors.Join(t.Kill(t.Processes...), replica.RemoveDurabilityMarkers(t.Directory))
}

// Destroy kills every process and deletes the directory.
func (t *Temporary) Destroy() error { return errors.Join(t.Abandon(), os.RemoveAll(t.Directory)) }
