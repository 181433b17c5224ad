package script

import (
	"fmt"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

// maxReplyDepth ends the conversion of a table that contains itself.
const maxReplyDepth = 1000

// replyDecoder converts the reply of a command to Lua values.
type replyDecoder struct {
	in     *interpreter
	state  *lua.LState
	unread []byte
}

func (d *replyDecoder) readValue() lua.LValue {
	token, length, err := resp.ParseToken(d.unread)
	if err != nil {
		d.state.RaiseError("command wrote an invalid reply: %s", err)
	}
	d.unread = d.unread[length:]
	switch token.Kind {
	case resp.KindInteger:
		return lua.LNumber(token.Integer)
	case resp.KindBulk:
		return lua.LString(token.Bytes)
	case resp.KindBool:
		return lua.LBool(token.Integer != 0)
	case resp.KindNull:
		if d.in.commandReply.IsRESP3() {
			return lua.LNil
		}
		return lua.LFalse
	case resp.KindSimple:
		return newSingleFieldTable(d.state, "ok", lua.LString(token.Bytes))
	case resp.KindError:
		return newSingleFieldTable(d.state, errorField, lua.LString(token.Bytes))
	case resp.KindDouble:
		number, _ := strconv.ParseFloat(string(token.Bytes), 64)
		return newSingleFieldTable(d.state, "double", lua.LNumber(number))
	case resp.KindBigNumber:
		return newSingleFieldTable(d.state, "big_number", lua.LString(token.Bytes))
	case resp.KindVerbatim:
		format, text, _ := strings.Cut(string(token.Bytes), ":")
		fields := newSingleFieldTable(d.state, "string", lua.LString(text))
		fields.RawSetString("format", lua.LString(format))
		return newSingleFieldTable(d.state, "verbatim_string", fields)
	case resp.KindMap:
		return newSingleFieldTable(d.state, "map", d.readPairs(int(token.Integer), d.readValue))
	case resp.KindSet:
		return newSingleFieldTable(d.state, "set", d.readPairs(int(token.Integer), func() lua.LValue { return lua.LTrue }))
	}
	return d.readSequence(int(token.Integer))
}

func (d *replyDecoder) readSequence(length int) lua.LValue {
	checkSequenceLength(d.state, length)
	d.in.reserveBytes(d.state, tableBytes+2*valueBytes*length)
	table := d.state.CreateTable(length, 0)
	for index := range length {
		table.RawSetInt(index+1, d.readValue())
	}
	return table
}

func (d *replyDecoder) readPairs(pairCount int, readValue func() lua.LValue) lua.LValue {
	d.in.reserveBytes(d.state, hashPartBytes+hashEntryBytes*pairCount)
	table := d.state.CreateTable(0, pairCount)
	for range pairCount {
		key := d.readValue()
		recordStore(d.state, table, key, false)
		table.RawSet(key, readValue())
	}
	return table
}

// replyEncoder converts the result of a script to a reply. It runs no Lua code,
// and reports a violated limit through the limiter.
type replyEncoder struct {
	in        *interpreter
	reply     *resp.Writer
	maxLength int
}

func (e *replyEncoder) writeValue(value lua.LValue, depth int) {
	if e.reply.Len() > e.maxLength {
		e.in.failOnMemory()
	}
	if e.in.Done() != nil || e.in.violation != nil {
		return
	}
	switch typed := value.(type) {
	case lua.LString:
		e.reply.WriteBulkString(string(typed))
	case lua.LNumber:
		e.reply.WriteInt(truncateToInteger(float64(typed)))
	case lua.LBool:
		switch {
		case e.in.commandReply.IsRESP3():
			e.reply.WriteBool(bool(typed))
		case bool(typed):
			e.reply.WriteInt(1)
		default:
			e.reply.WriteNull()
		}
	case *lua.LTable:
		if depth >= maxReplyDepth {
			e.reply.WriteError("ERR reached lua stack limit")
		} else if !e.writeTypedScalar(typed) {
			e.writeAggregate(typed, depth+1)
		}
	default:
		e.reply.WriteNull()
	}
}

func (e *replyEncoder) writeTypedScalar(table *lua.LTable) (isScalar bool) {
	if text, isString := table.RawGetString(errorField).(lua.LString); isString {
		e.reply.WriteError(string(text))
	} else if text, isString := table.RawGetString("ok").(lua.LString); isString {
		e.reply.WriteSimple(string(text))
	} else if number, isNumber := table.RawGetString("double").(lua.LNumber); isNumber {
		e.reply.WriteDouble(float64(number))
	} else if digits, isString := table.RawGetString("big_number").(lua.LString); isString {
		e.writeBigNumber(strings.NewReplacer("\r", " ", "\n", " ").Replace(string(digits)))
	} else {
		fields, isTable := table.RawGetString("verbatim_string").(*lua.LTable)
		return isTable && e.writeVerbatim(fields)
	}
	return true
}

func (e *replyEncoder) writeBigNumber(digits string) {
	if e.reply.IsRESP3() {
		e.reply.WriteRaw(fmt.Appendf(nil, "%c%s\r\n", resp.KindBigNumber, digits))
	} else {
		e.reply.WriteBulkString(digits)
	}
}

func (e *replyEncoder) writeVerbatim(fields *lua.LTable) (isValid bool) {
	format, hasFormat := fields.RawGetString("format").(lua.LString)
	text, hasText := fields.RawGetString("string").(lua.LString)
	if !hasFormat || !hasText {
		return false
	}
	if e.reply.IsRESP3() {
		payload := string(format + "   ")[:3] + ":" + string(text)
		e.reply.WriteRaw(fmt.Appendf(nil, "%c%d\r\n%s\r\n", resp.KindVerbatim, len(payload), payload))
	} else {
		e.reply.WriteBulkString(string(text))
	}
	return true
}

// countPairs charges for the holes of the table too, which a traversal skips one by one.
func (e *replyEncoder) countPairs(table *lua.LTable) int {
	e.in.addSteps(len(readTableArray(table)) + len(readTableKeys(table)))
	pairCount, _ := measureTable(table)
	return pairCount
}

func (e *replyEncoder) writeAggregate(table *lua.LTable, depth int) {
	if pairs, isMap := table.RawGetString("map").(*lua.LTable); isMap {
		pairCount := e.countPairs(pairs)
		e.reply.WriteMapHeader(pairCount)
		forEachPair(pairs, func(key, value lua.LValue) {
			e.writeValue(key, depth)
			e.writeValue(value, depth)
		})
		return
	}
	if members, isSet := table.RawGetString("set").(*lua.LTable); isSet {
		memberCount := e.countPairs(members)
		e.reply.WriteSetHeader(memberCount)
		forEachPair(members, func(member, _ lua.LValue) { e.writeValue(member, depth) })
		return
	}
	length := 0
	for table.RawGetInt(length+1) != lua.LNil {
		length++
	}
	e.in.addSteps(length)
	e.reply.WriteArrayHeader(length)
	for index := range length {
		e.writeValue(table.RawGetInt(index+1), depth)
	}
}
