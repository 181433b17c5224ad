package command

import "testing"

// InjectPanic makes the command name call panicking after its handler, and contains panics, until the test ends.
func InjectPanic(t *testing.T, name string, panicking func(*Context)) {
	command := findCommand([]byte(name))
	handler := command.Handler
	t.Cleanup(func() { command.Handler, ContainsPanics = handler, false })
	ContainsPanics = true
	command.Handler = func(c *Context) error {
		err := handler(c)
		panicking(c)
		return err
	}
}

// InjectFailure makes the command name fail after its writes, until the test ends.
func InjectFailure(t *testing.T, name string) {
	command := findCommand([]byte(name))
	handler := command.Handler
	t.Cleanup(func() { command.Handler = handler })
	command.Handler = func(c *Context) error {
		_ = handler(c)
		return Error("ERR injected failure")
	}
}
