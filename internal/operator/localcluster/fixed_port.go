package localcluster

// ReserveFixedBasePort reserves one block of ports at basePort, for a cluster whose data records its
// addresses. basePort is one that ReserveBasePort can choose.
func ReserveFixedBasePort(basePort, nodeCount int) (*PortReservation, error) {
	reservation := &PortReservation{BasePort: basePort}
	if err := reservation.acquire(nodeCount, 1); err != nil {
		reservation.Release()
		return nil, err
	}
	return reservation, nil
}
