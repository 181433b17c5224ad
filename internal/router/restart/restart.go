// Package restart replaces a process by a new run of its command line, which inherits its listeners and receives its connections.
package restart

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// environmentName marks a process whose first extra descriptor is its Channel.
	environmentName = "SLOTKV_HAS_PREDECESSOR"
	// inheritanceName holds what a successor needs before it opens the channel. A release that does not know it ignores it.
	inheritanceName   = "SLOTKV_PREDECESSOR_STATE"
	channelDescriptor = 3
	headerBytes       = 4
)

// Channel connects a process and its successor. Each message may carry one descriptor; -1 stands for none.
type Channel struct{ conn *net.UnixConn }

func openChannel(descriptor int) (*Channel, error) {
	file := os.NewFile(uintptr(descriptor), "handover channel")
	defer file.Close()
	conn, err := net.FileConn(file)
	unixConn, isUnix := conn.(*net.UnixConn)
	if !isUnix {
		return nil, errors.Join(fmt.Errorf("descriptor %d is not a Unix socket", descriptor), err)
	}
	return &Channel{unixConn}, nil
}

// OpenPredecessor returns nil unless StartSuccessor has started this process.
func OpenPredecessor() (_ *Channel, hasPredecessor bool, _ error) {
	if os.Getenv(environmentName) == "" {
		return nil, false, nil
	}
	channel, err := openChannel(channelDescriptor)
	return channel, err == nil, err
}

// GetInheritance returns the argument of the StartSuccessor that has started this process, or "".
func GetInheritance() string { return os.Getenv(inheritanceName) }

// StartSuccessor runs the command line of this process again, and sends it greeting. It returns the successor's first
// message as answer, and kills it if ctx ends before that.
func StartSuccessor(ctx context.Context, lineage Lineage, inheritance string, greeting []byte) (_ *Channel, pid int, answer []byte, _ error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, 0, nil, os.NewSyscallError("socketpair", err)
	}
	inherited := os.NewFile(uintptr(ends[1]), "handover channel")
	defer inherited.Close()
	channel, err := openChannel(ends[0])
	if err != nil {
		return nil, 0, nil, err
	}
	// os.Executable would follow a symbolic link to the old release.
	cmd := exec.CommandContext(context.WithoutCancel(ctx), os.Args[0], os.Args[1:]...)
	cmd.Env = append(os.Environ(), environmentName+"=1", lineageName+"=1", inheritanceName+"="+inheritance)
	cmd.ExtraFiles, cmd.Stdout, cmd.Stderr = []*os.File{inherited, lineage.reader, lineage.writer}, os.Stdout, os.Stderr
	err = errors.Join(cmd.Start(), inherited.Close())
	if err != nil {
		channel.Close()
		return nil, 0, nil, err
	}
	stopClosing := context.AfterFunc(ctx, channel.Close)
	err = channel.Send(greeting, -1)
	if err == nil {
		answer, _, err = channel.Receive()
	}
	if !stopClosing() || err != nil {
		channel.Close()
		// A process that has failed needs time to log why.
		defer time.AfterFunc(time.Second, func() { _ = cmd.Process.Kill() }).Stop()
		return nil, 0, nil, errors.Join(errors.New("the new process did not become ready"), ctx.Err(), cmd.Wait())
	}
	go func() { _ = cmd.Wait() }() // It only removes the zombie of a successor that ends first.
	return channel, cmd.Process.Pid, answer, nil
}

// Close makes the other end's Receive return io.EOF after the last message.
func (c *Channel) Close() { _ = c.conn.Close() } // The descriptor is released in any case.

// Send is not safe for concurrent use.
func (c *Channel) Send(message []byte, descriptor int) error {
	var rights []byte
	if descriptor >= 0 {
		rights = unix.UnixRights(descriptor)
	}
	_, _, err := c.conn.WriteMsgUnix(binary.BigEndian.AppendUint32(nil, uint32(len(message))), rights, nil)
	// After the header of an empty message, the other end may have closed the channel.
	if err == nil && len(message) > 0 {
		_, err = c.conn.Write(message)
	}
	return err
}

// Receive omits the descriptor if the process is at its limit on open files.
func (c *Channel) Receive() (message []byte, descriptor int, _ error) {
	header, control := make([]byte, headerBytes), make([]byte, unix.CmsgSpace(4))
	// The kernel never divides a write as short as a header.
	count, controlBytes, _, _, err := c.conn.ReadMsgUnix(header, control)
	if err != nil || count < headerBytes {
		return nil, -1, cmp.Or(err, io.EOF)
	}
	descriptor = -1
	if controlBytes >= unix.CmsgLen(4) {
		descriptor = int(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):]))
	}
	message = make([]byte, binary.BigEndian.Uint32(header))
	_, err = io.ReadFull(c.conn, message)
	return message, descriptor, err
}

// SendListener passes a duplicate of a TCP listener, so both processes share its queue of connections.
func (c *Channel) SendListener(listener net.Listener) error {
	raw, err := listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = c.Send(nil, int(descriptor)) })
	return errors.Join(controlErr, err)
}

// ReceiveListener takes the message of SendListener.
func (c *Channel) ReceiveListener() (net.Listener, error) {
	_, descriptor, err := c.Receive()
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "listener")
	defer file.Close()
	return net.FileListener(file)
}
