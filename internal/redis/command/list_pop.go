package command

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

func init() {
	const (
		pop              = Write | FreesSpace
		inCount, inKeys  = "O(N) in the count", "O(N) in the number of keys"
		inCountAndInKeys = "O(N) in the count and the number of keys"
	)
	fromFirstList := multiPop{valueType: keyspace.TypeList, firstEnd: "right", secondEnd: "left", pop: (*Context).popElements}
	RegisterGroup("list",
		&Command{Name: "lpop", Arity: -2, Flags: pop | Fast, Keys: FirstKey, Handler: newPopHandler(headEnd, "lpop"), Complexity: inCount},
		&Command{Name: "rpop", Arity: -2, Flags: pop | Fast, Keys: FirstKey, Handler: newPopHandler(tailEnd, "rpop"), Complexity: inCount},
		&Command{Name: "blpop", Arity: -3, Flags: pop | Blocking, Keys: AllKeysButLast, Handler: newBlockingPopHandler(headEnd), Complexity: inKeys},
		&Command{Name: "brpop", Arity: -3, Flags: pop | Blocking, Keys: AllKeysButLast, Handler: newBlockingPopHandler(tailEnd), Complexity: inKeys},
		&Command{Name: "lmpop", Arity: -4, Flags: pop, Keys: KeySpec{CountIndex: 1}, Handler: fromFirstList.runImmediate, Complexity: inCountAndInKeys},
		&Command{Name: "blmpop", Arity: -5, Flags: pop | Blocking, Keys: KeySpec{CountIndex: 2}, Handler: fromFirstList.runBlocking, Complexity: inCountAndInKeys},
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

func (c *Context) popElements(record keyspace.Record, count int64, atHead bool) error {
	list := c.NewList(record)
	count = min(count, list.Count)
	first := list.Count - count
	if atHead {
		first = 0
	}
	err := c.writeListRange(&list, first, count, !atHead)
	list.Pop(count, atHead)
	list.Commit()
	return err
}

func newPopHandler(atHead bool, name string) func(*Context) error {
	arityError := NewArityError(name)
	return func(c *Context) error {
		count, hasCount, err := parsePopCount(c.Args[2:], arityError)
		if err != nil {
			return err
		}
		list, err := c.OpenList(c.Args[1])
		switch {
		case err != nil:
			return err
		case hasCount && list.Exists():
			return c.popElements(list.Record, count, atHead)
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

func newBlockingPopHandler(atHead bool) func(*Context) error {
	return func(c *Context) error {
		record, err := c.findPopSource(keyspace.TypeList, c.Args[1:len(c.Args)-1], c.Args[len(c.Args)-1:])
		if err != nil || !record.Exists() {
			return err
		}
		c.Reply.WriteArrayHeader(2)
		c.Reply.WriteBulk(record.Key)
		c.popElement(new(c.NewList(record)), atHead)
		return nil
	}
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
		if len(timeoutArgs) > 0 && c.tryWait() {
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
