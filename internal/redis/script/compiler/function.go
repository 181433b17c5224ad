// Package compiler translates the syntax tree of gopher-lua's parser into bytecode for its virtual
// machine. It replaces that library's compiler, which truncates operands at its size limits and
// miscompiles several constructs; see journal/lua-compiler.md. Every operand is checked against its
// field, and compile time is linear in the source.
package compiler

import (
	"fmt"
	"reflect"
	"unsafe"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

// The virtual machine has no hooks for allocation, and differs from Lua 5.1 in how it computes with
// numbers and measures tables. Compiled code therefore calls these globals, whose names no identifier can shadow.
const (
	// ConcatFunctionName joins all operands of a chain of "..".
	ConcatFunctionName = "(concat)"
	// IndexFunctionName receives a key and the table in which it will be stored, and returns the key.
	IndexFunctionName = "(index)"
	// BoundFunctionName converts a bound of a numeric for loop.
	BoundFunctionName = "(bound)"
	// ModuloFunctionName implements "%".
	ModuloFunctionName = "(modulo)"
	// PowerFunctionName implements "^".
	PowerFunctionName = "(power)"
	// LengthFunctionName implements "#".
	LengthFunctionName = "(length)"
	// SizeFunctionName receives a new table, and the numbers of its constructor's elements and keyed fields.
	SizeFunctionName = "(size)"
)

// OpLoadBuiltin loads the builtin with index Bx into register A. It replaces an instruction that this compiler never emits.
const OpLoadBuiltin = lua.OP_MOVEN

// An instruction has an opcode of 6 bits, A of 8, and either C and B of 9 each or Bx of 18.
const (
	opcodeShift, aShift, cShift = 26, 18, 9
	maxOperand                  = 1<<9 - 1
	maxWideOperand              = 1<<18 - 1
	maxJumpDistance             = maxWideOperand >> 1
	// constantFlag marks B or C as the index of a constant.
	constantFlag = 1 << 8

	// The limits on registers and locals are those of Lua 5.1.
	maxRegisterCount = 250
	maxLocalCount    = 200
	maxUpvalueCount  = 255
	maxFunctionDepth = 200
	// maxSyntaxDepth bounds the recursion, since a Go stack overflow cannot be recovered. Each operand
	// of a chain of operators, and each elseif, is a level.
	maxSyntaxDepth = 10_000
)

// stringConstantsOffset locates the unexported copy of a prototype's constants from which the
// virtual machine reads names. A library version without it fails at initialization.
var stringConstantsOffset = func() uintptr {
	field, isFound := reflect.TypeFor[lua.FunctionProto]().FieldByName("stringConstants")
	if !isFound || field.Type != reflect.TypeFor[[]string]() {
		panic("compiler: lua.FunctionProto has no field stringConstants of type []string")
	}
	return field.Offset
}()

// Chunk is a compiled source.
type Chunk struct {
	Prototype *lua.FunctionProto
	// AssignsGlobals reports whether any function of the chunk assigns to a global variable.
	AssignsGlobals bool
}

// compileError is the panic that ends a compilation.
type compileError struct{ error }

// chunkState is shared by the functions of a chunk.
type chunkState struct {
	Chunk
	name           string
	parseNumber    func(literal string) (float64, bool)
	builtinIndexes map[string]int
	variables      map[string]*variable // the visible declaration of each name
	line           int
	syntaxDepth    int
}

type variable struct {
	name       string
	owner      *function
	register   int
	isCaptured bool
	shadowed   *variable
}

// function is a function under compilation. Its locals occupy the lowest registers, and temporaries
// those above, as a stack. A call or "..." clears all registers above its results.
type function struct {
	*chunkState
	prototype       *lua.FunctionProto
	depth           int
	constantIndexes map[lua.LValue]int
	stringConstants []string
	upvalues        []*variable
	upvalueIndexes  map[*variable]int
	locals          []*variable
	freeRegister    int
	loop            *loop
	usesVarargs     bool
}

// Compile compiles the statements of the chunk called name. parseNumber converts a numeric literal. builtinIndexes
// numbers the globals and their fields, such as "redis.call", that can never change.
func Compile(statements []ast.Stmt, name string, parseNumber func(literal string) (float64, bool), builtinIndexes map[string]int) (chunk Chunk, err error) {
	defer func() {
		failure := recover()
		if cause, isCompileError := failure.(compileError); isCompileError {
			err = cause.error
		} else if failure != nil {
			panic(failure)
		}
	}()
	state := &chunkState{name: name, parseNumber: parseNumber, builtinIndexes: builtinIndexes, variables: map[string]*variable{}, line: 1}
	main := &ast.FunctionExpr{ParList: &ast.ParList{HasVargs: true}, Stmts: statements}
	state.Prototype = state.compileFunction(main, nil, 0).prototype
	return state.Chunk, nil
}

func (c *chunkState) raiseError(format string, arguments ...any) {
	panic(compileError{fmt.Errorf("%s:%d: %s", c.name, c.line, fmt.Sprintf(format, arguments...))})
}

func (c *chunkState) checkLimit(count, limit int, subject string) {
	if count > limit {
		c.raiseError("more than %d %s", limit, subject)
	}
}

// enterNode attributes the following instructions to the line of node, until leaveNode.
func (c *chunkState) enterNode(node ast.PositionHolder) (outerLine int) {
	outerLine = c.line
	if node.Line() > 0 {
		c.line = node.Line()
	}
	c.syntaxDepth++
	c.checkLimit(c.syntaxDepth, maxSyntaxDepth, "syntax levels")
	return outerLine
}

func (c *chunkState) leaveNode(outerLine int) {
	c.line = outerLine
	c.syntaxDepth--
}

func (c *chunkState) compileFunction(node *ast.FunctionExpr, implicitParameters []string, depth int) *function {
	c.checkLimit(depth, maxFunctionDepth, "nested functions")
	prototype := &lua.FunctionProto{SourceName: c.name, LineDefined: node.Line(), LastLineDefined: node.LastLine()}
	f := &function{chunkState: c, prototype: prototype, depth: depth, constantIndexes: map[lua.LValue]int{}, upvalueIndexes: map[*variable]int{}}
	f.declareLocals(implicitParameters...)
	f.declareLocals(node.ParList.Names...)
	prototype.NumParameters = uint8(len(f.locals))
	// As in Lua 5.0, a function that declares "..." without using it receives the table arg.
	hasArgTable := node.ParList.HasVargs && depth > 0
	if hasArgTable {
		f.declareLocals("arg")
	}
	if node.ParList.HasVargs {
		prototype.IsVarArg = lua.VarArgIsVarArg | lua.VarArgHasArg
	}
	f.compileStatements(node.Stmts)
	f.emit(lua.OP_RETURN, 0, 1, 0)
	f.removeLocals(0)
	if hasArgTable && !f.usesVarargs {
		prototype.IsVarArg |= lua.VarArgNeedsArg
	}
	// A tail call drops the last register of the frame.
	prototype.NumUsedRegisters++
	prototype.NumUpvalues = uint8(len(f.upvalues))
	*(*[]string)(unsafe.Add(unsafe.Pointer(prototype), stringConstantsOffset)) = f.stringConstants
	return f
}

func (f *function) compileClosure(node *ast.FunctionExpr, target int, implicitParameters ...string) {
	nested := f.compileFunction(node, implicitParameters, f.depth+1)
	f.checkLimit(len(f.prototype.FunctionPrototypes), maxWideOperand, "functions in one function")
	f.emitWide(lua.OP_CLOSURE, target, len(f.prototype.FunctionPrototypes))
	f.prototype.FunctionPrototypes = append(f.prototype.FunctionPrototypes, nested.prototype)
	for _, captured := range nested.upvalues {
		f.loadVariable(captured, 0) // OP_CLOSURE reads these instructions as its operands.
	}
}

func (f *function) loadVariable(source *variable, target int) {
	if source.owner == f {
		f.emit(lua.OP_MOVE, target, source.register, 0)
	} else {
		f.emit(lua.OP_GETUPVAL, target, f.captureVariable(source), 0)
	}
}

func (f *function) captureVariable(captured *variable) (upvalueIndex int) {
	upvalueIndex, isKnown := f.upvalueIndexes[captured]
	if !isKnown {
		upvalueIndex, captured.isCaptured = len(f.upvalues), true
		f.upvalueIndexes[captured], f.upvalues = upvalueIndex, append(f.upvalues, captured)
		f.checkLimit(len(f.upvalues), maxUpvalueCount, "upvalues in one function")
	}
	return upvalueIndex
}

// findLocal returns nil unless expression names a local variable of f.
func (f *function) findLocal(expression ast.Expr) *variable {
	if name, isName := expression.(*ast.IdentExpr); isName {
		if found := f.variables[name.Value]; found != nil && found.owner == f {
			return found
		}
	}
	return nil
}

// declareLocals names the registers that follow the current locals, and releases all temporaries.
func (f *function) declareLocals(names ...string) {
	f.checkLimit(len(f.locals)+len(names), maxLocalCount, "local variables in one function")
	for _, name := range names {
		declared := &variable{name: name, owner: f, register: len(f.locals), shadowed: f.variables[name]}
		f.variables[name], f.locals = declared, append(f.locals, declared)
	}
	f.setFreeRegister(len(f.locals))
}

func (f *function) removeLocals(remainingCount int) {
	for index := len(f.locals) - 1; index >= remainingCount; index-- {
		f.variables[f.locals[index].name] = f.locals[index].shadowed
	}
	f.locals, f.freeRegister = f.locals[:remainingCount], remainingCount
}

// closeUpvalues detaches the closures that have captured a local from firstRegister on.
func (f *function) closeUpvalues(firstRegister int) {
	for _, local := range f.locals[firstRegister:] {
		if local.isCaptured {
			f.emit(lua.OP_CLOSE, firstRegister, 0, 0)
			return
		}
	}
}

func (f *function) setFreeRegister(register int) {
	f.checkLimit(register, maxRegisterCount, "registers in one function or expression")
	f.freeRegister = register
	f.prototype.NumUsedRegisters = max(f.prototype.NumUsedRegisters, uint8(register))
}

func (f *function) reserveRegister() int {
	f.setFreeRegister(f.freeRegister + 1)
	return f.freeRegister - 1
}

func (f *function) addConstant(value lua.LValue) (index int) {
	index, isKnown := f.constantIndexes[value]
	if !isKnown {
		index = len(f.stringConstants)
		f.checkLimit(index+1, maxWideOperand, "constants in one function")
		text, _ := value.(lua.LString)
		f.constantIndexes[value], f.stringConstants = index, append(f.stringConstants, string(text))
		f.prototype.Constants = append(f.prototype.Constants, value)
	}
	return index
}

func (f *function) getNextAddress() int { return len(f.prototype.Code) }

func (f *function) emitWord(word int) (address int) {
	f.prototype.Code = append(f.prototype.Code, uint32(word))
	f.prototype.DbgSourcePositions = append(f.prototype.DbgSourcePositions, f.line)
	return f.getNextAddress() - 1
}

func (f *function) emitWide(opcode, a, bx int) (address int) {
	f.checkLimit(a, maxRegisterCount, "registers in one function or expression")
	return f.emitWord(opcode<<opcodeShift | a<<aShift | bx)
}

func (f *function) emit(opcode, a, b, c int) (address int) {
	f.checkLimit(max(b, c), maxOperand, "values in one list")
	return f.emitWide(opcode, a, c<<cShift|b)
}

// emitJump emits a jump whose destination patchJumps sets.
func (f *function) emitJump() (address int) { return f.emitWide(lua.OP_JMP, 0, 0) }

func (f *function) patchJumps(destination int, addresses ...int) {
	for _, address := range addresses {
		distance := destination - (address + 1)
		f.checkLimit(max(distance, -distance), maxJumpDistance, "instructions in one control structure")
		f.prototype.Code[address] |= uint32(distance + maxJumpDistance)
	}
}

// resolveJumps makes the next instruction the destination of the jumps at addresses.
func (f *function) resolveJumps(addresses ...int) { f.patchJumps(f.getNextAddress(), addresses...) }
