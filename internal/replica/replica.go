package replica

import (
	"context"
	"errors"
)

type Replica struct{}
type Tenure struct{}

func Open(Config) (*Replica, error)                                               { return nil, errors.ErrUnsupported }
func Destroy(directory string) error                                              { return errors.ErrUnsupported }
func RemoveWitnesses(rootDirectory string) error                                  { return nil }
func (*Replica) ReadEntries(first, last uint64, maxBytes int) ([]Entry, error)    { return nil, ErrClosed }
func (*Replica) Status() Status                                                   { return Status{} }
func (*Replica) Leader() (peerAddress string, term uint64)                        { return "", 0 }
func (*Replica) SetMembers(ctx context.Context, peerAddresses []string) error     { return ErrClosed }
func (*Replica) TransferLeadership(ctx context.Context, peerAddress string) error { return ErrClosed }
func (*Replica) Close() error                                                     { return nil }
func (*Tenure) Term() uint64                                                      { return 0 }
func (*Tenure) Context() context.Context                                          { return context.Background() }
func (*Tenure) Propose(data []byte, done func(Outcome, any))                      {}
func (*Tenure) Confirm(done func(ok bool))                                        {}
func (*Tenure) ProposeAndWait(ctx context.Context, data []byte) (any, error)      { return nil, ErrClosed }
func (*Tenure) ConfirmAndWait(ctx context.Context) error                          { return ErrClosed }
