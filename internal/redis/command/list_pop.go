package command

import (
	"bytes"
	"time"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

func init() {
	const (
		pop              = Write | FreesSpace
		inCount, inKeys  = "O(N) in the count", "O(N) in the number of keys"
		inCountAndInKeys = "O(N) in the count and the number of keys"
	)
	RegisterGroup("list",
		&Command{Name: "lpop", Arity: -2, Flags: pop | Fast, Keys: FirstKey, Handler: newPopHandler(headEnd, "lpop"), Complexity: inCount},
		&Command{Name: "rpop", Arity: -2, Flags: pop | Fast, Keys: FirstKey, Handler: newPopHandler(tailEnd, "rpop"), Complexity: inCount},
		&Command{Name: "blpop", Arity: -3, Flags: pop | Blocking, Keys: AllKeysButLast, Handler: newBlockingPopHandler(headEnd), Complexity: inKeys},
		&Command{Name: "brpop", Arity: -3, Flags: pop | Blocking, Keys: AllKeysButLast, Handler: newBlockingPopHandler(tailEnd), Complexity: inKeys},
		&Command{Name: "lmpop", Arity: -4, Flags: pop, Keys: KeySpec{CountIndex: 1}, Handler: runLMPop, Complexity: inCountAndInKeys},
		&Command{Name: "blmpop", Arity: -5, Flags: pop | Blocking, Keys: KeySpec{CountIndex: 2}, Handler: runBLMPop, Complexity: inCountAndInKeys},
		&Command{Name: "lmove", Arity: 5, Flags: Write, Keys: FirstTwoKeys, Handler: runLMove, Complexity: "O(1)"},
		&Command{Name: "blmove", Arity: 6, Flags: Write | Blocking, Keys: FirstTwoKeys, Handler: runLMove, Complexity: "O(1)"},
		&Command{Name: "rpoplpush", Arity: 3, Flags: Write, Keys: FirstTwoKeys, Handler: runRPopLPush, Complexity: "O(1)"},
		&Command{Name: "brpoplpush", Arity: 4, Flags: Write | Blocking, Keys: FirstTwoKeys, Handler: runRPopLPush, Complexity: "O(1)"},
	)
}

func getEndElement(list *keyspace.List, atHead bool) []byte {
	if atHead {
		return list.Get(0)
	}
	return list.Get(list.Count - 1)
}

// popElement pops from a list that is not empty, and replies with the element.
func (c *Context) popElement(list *keyspace.List, atHead bool) {
	c.Reply.WriteBulk(getEndElement(list, atHead))
	list.Pop(1, atHead)
	list.Commit()
}

func (c *Context) popElements(list *keyspace.List, count int64, atHead bool) error {
	count = min(count, list.Count)
	first := list.Count - count
	if atHead {
		first = 0
	}
	err := c.writeListRange(list, first, count, !atHead)
	list.Pop(count, atHead)
	list.Commit()
	return err
}

func newPopHandler(atHead bool, name string) func(*Context) error {
	return func(c *Context) (err error) {
		count, hasCount := int64(0), len(c.Args) > 2
		if len(c.Args) > 3 {
			return NewArityError(name)
		}
		if hasCount {
			if count, err = ParseIntAtLeast(c.Args[2], 0, ErrNotPositive); err != nil {
				return err
			}
		}
		list, err := c.OpenList(c.Args[1])
		switch {
		case err != nil:
			return err
		case hasCount && list.Exists():
			return c.popElements(&list, count, atHead)
		case hasCount:
			c.Reply.WriteNullArray()
		case list.Exists():
			c.popElement(&list, atHead)
		default:
			c.Reply.WriteNull()
		}
		return nil
	}
}

// openFirstList opens the first of keys that exists, and starts the reply with its name.
func (c *Context) openFirstList(keys [][]byte) (list keyspace.List, err error) {
	for _, key := range keys {
		if list, err = c.OpenList(key); list.Exists() {
			c.Reply.WriteArrayHeader(2)
			c.Reply.WriteBulk(key)
			break
		}
	}
	return list, err
}

func newBlockingPopHandler(atHead bool) func(*Context) error {
	return func(c *Context) error {
		keys := c.Args[1 : len(c.Args)-1]
		timeout, err := ParseTimeout(c.Args[len(c.Args)-1])
		if err != nil {
			return err
		}
		list, err := c.openFirstList(keys)
		if err != nil {
			return err
		}
		if !list.Exists() {
			return c.blockOnKeys(keyspace.TypeList, keys, timeout)
		}
		c.popElement(&list, atHead)
		return nil
	}
}

func runLMPop(c *Context) error { return c.popFromFirstList(c.Args[1:], nil) }

func runBLMPop(c *Context) error { return c.popFromFirstList(c.Args[2:], c.Args[1:2]) }

// parseOptionalTimeout parses the timeout argument that only the blocking form
// of a command has.
func parseOptionalTimeout(timeoutArgs [][]byte) (time.Duration, error) {
	if len(timeoutArgs) == 0 {
		return 0, nil
	}
	return ParseTimeout(timeoutArgs[0])
}

func (c *Context) popFromFirstList(args, timeoutArgs [][]byte) error {
	pop, err := ParseMultiPop(args, "right", "left")
	if err != nil {
		return err
	}
	timeout, err := parseOptionalTimeout(timeoutArgs)
	if err != nil {
		return err
	}
	list, err := c.openFirstList(pop.Keys)
	switch {
	case err != nil:
		return err
	case list.Exists():
		return c.popElements(&list, pop.Count, pop.IsSecondEnd)
	case len(timeoutArgs) > 0:
		return c.blockOnKeys(keyspace.TypeList, pop.Keys, timeout)
	}
	c.Reply.WriteNullArray()
	return nil
}

func runLMove(c *Context) error {
	for _, end := range c.Args[3:5] {
		if !IsKeyword(end, "left") && !IsKeyword(end, "right") {
			return ErrSyntax
		}
	}
	return c.moveElement(IsKeyword(c.Args[3], "left"), IsKeyword(c.Args[4], "left"), c.Args[5:])
}

func runRPopLPush(c *Context) error { return c.moveElement(tailEnd, headEnd, c.Args[3:]) }

func (c *Context) moveElement(fromHead, toHead bool, timeoutArgs [][]byte) error {
	timeout, err := parseOptionalTimeout(timeoutArgs)
	if err != nil {
		return err
	}
	list, err := c.OpenList(c.Args[1])
	if err != nil {
		return err
	}
	if !list.Exists() {
		if len(timeoutArgs) > 0 && !c.IsNested {
			return c.blockOnKeys(keyspace.TypeList, c.Args[1:2], timeout)
		}
		c.Reply.WriteNull()
		return nil
	}
	element := getEndElement(&list, fromHead)
	list.Pop(1, fromHead)
	if !bytes.Equal(c.Args[1], c.Args[2]) {
		list.Commit()
		if list, err = c.OpenList(c.Args[2]); err != nil {
			return err
		}
	}
	list.Push(element, toHead)
	list.Commit()
	c.Reply.WriteBulk(element)
	return nil
}
