package command

import "testing"

// InjectPanic makes the command name call panicking after its handler, and contains panics, until the test ends.
func InjectPanic(t *testing.T, name string, panicking func(*Context)) {
	command := findCommand([]byte(name))
	handler := command.Handler
	t.Cleanup(func() { command.Handler, containsPanics = handler, false })
	containsPanics = true
	command.Handler = func(c *Context) error {
		err := handler(c)
		panicking(c)
		return err
	}
}
