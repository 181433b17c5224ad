package compiler

import (
	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

// allValues is the count of a list that ends at the top of the stack. Operands hold a count plus one.
const allValues = -1

var arithmeticOpcodes = map[string]int{"+": lua.OP_ADD, "-": lua.OP_SUB, "*": lua.OP_MUL, "/": lua.OP_DIV}

// arithmeticFunctions implement the remaining operators.
var arithmeticFunctions = map[string]string{"%": ModuloFunctionName, "^": PowerFunctionName}

var comparisons = map[string]struct {
	opcode               int
	isSwapped, isNegated bool
}{
	"==": {opcode: lua.OP_EQ}, "~=": {opcode: lua.OP_EQ, isNegated: true},
	"<": {opcode: lua.OP_LT}, ">": {opcode: lua.OP_LT, isSwapped: true},
	"<=": {opcode: lua.OP_LE}, ">=": {opcode: lua.OP_LE, isSwapped: true},
}

func encodeFlag(flag bool) int {
	if flag {
		return 1
	}
	return 0
}

func hasMultipleValues(expression ast.Expr) bool {
	switch node := expression.(type) {
	case *ast.FuncCallExpr:
		return !node.AdjustRet
	case *ast.Comma3Expr:
		return !node.AdjustRet
	}
	return false
}

// evaluateLiteral returns the value of a string or a signed number, and nil for other expressions.
func (f *function) evaluateLiteral(expression ast.Expr) lua.LValue {
	switch node := expression.(type) {
	case *ast.StringExpr:
		return lua.LString(node.Value)
	case *ast.NumberExpr:
		number, isValid := f.parseNumber(node.Value)
		if !isValid {
			f.raiseError("malformed number near '%.64s'", node.Value)
		}
		return lua.LNumber(number)
	case *ast.UnaryMinusOpExpr:
		if _, isNumber := node.Expr.(*ast.NumberExpr); isNumber {
			return -f.evaluateLiteral(node.Expr).(lua.LNumber)
		}
	}
	return nil
}

// getGlobalPath returns "name" for a global, "name.field" for a named field of one, and otherwise "".
func (f *function) getGlobalPath(expression ast.Expr) string {
	suffix := ""
	if field, isField := expression.(*ast.AttrGetExpr); isField {
		if key, isString := field.Key.(*ast.StringExpr); isString {
			expression, suffix = field.Object, "."+key.Value
		}
	}
	if name, isName := expression.(*ast.IdentExpr); isName && f.variables[name.Value] == nil {
		return name.Value + suffix
	}
	return ""
}

// pushExpression evaluates one value into a new temporary.
func (f *function) pushExpression(expression ast.Expr) (register int) {
	f.compileExpression(expression, f.freeRegister)
	return f.reserveRegister()
}

// compileToRegister is pushExpression, except that a local variable is not copied.
func (f *function) compileToRegister(expression ast.Expr) (register int) {
	if local := f.findLocal(expression); local != nil {
		return local.register
	}
	return f.pushExpression(expression)
}

// compileToOperand returns a register, or a constant whose index fits an operand.
func (f *function) compileToOperand(expression ast.Expr) (operand int) {
	if value := f.evaluateLiteral(expression); value != nil {
		if index := f.addConstant(value); index < constantFlag {
			return constantFlag | index
		}
	}
	return f.compileToRegister(expression)
}

// pushList evaluates expressions into new temporaries, and returns their count or allValues.
func (f *function) pushList(expressions []ast.Expr) (valueCount int) {
	for index, expression := range expressions {
		if index == len(expressions)-1 && hasMultipleValues(expression) {
			f.compileValues(expression, allValues)
			return allValues
		}
		f.pushExpression(expression)
	}
	return len(expressions)
}

// pushAdjustedList evaluates all expressions, and leaves exactly valueCount new temporaries.
func (f *function) pushAdjustedList(expressions []ast.Expr, valueCount int) {
	end := f.freeRegister + valueCount
	f.checkLimit(end, maxRegisterCount, "variables and values in one function")
	for index, expression := range expressions {
		if index == len(expressions)-1 && hasMultipleValues(expression) {
			f.compileValues(expression, max(end-f.freeRegister, 0))
			f.freeRegister = end
		} else {
			f.pushExpression(expression)
		}
	}
	if f.freeRegister < end {
		f.emit(lua.OP_LOADNIL, f.freeRegister, end-1, 0)
	}
	f.setFreeRegister(end)
}

// compileValues evaluates a call or "..." into valueCount free registers, without reserving them.
func (f *function) compileValues(expression ast.Expr, valueCount int) {
	if call, isCall := expression.(*ast.FuncCallExpr); isCall {
		f.compileCall(call, lua.OP_CALL, valueCount)
		return
	}
	if f.prototype.IsVarArg == 0 {
		f.raiseError("cannot use '...' outside a vararg function")
	}
	f.usesVarargs = true
	f.emit(lua.OP_VARARG, f.freeRegister, valueCount+1, 0)
}

func (f *function) compileCall(call *ast.FuncCallExpr, opcode, resultCount int) {
	defer f.leaveNode(f.enterNode(call))
	base, name := f.freeRegister, call.Method
	if call.Func != nil {
		f.pushExpression(call.Func)
		name = getFunctionName(call.Func)
	} else {
		receiver := f.compileToRegister(call.Receiver)
		f.emit(lua.OP_SELF, base, receiver, f.compileToOperand(&ast.StringExpr{Value: call.Method}))
		f.setFreeRegister(base + 2)
	}
	argumentCount := f.pushList(call.Args)
	if argumentCount != allValues {
		argumentCount = f.freeRegister - (base + 1)
	}
	address := f.emit(opcode, base, argumentCount+1, resultCount+1)
	f.prototype.DbgCalls = append(f.prototype.DbgCalls, lua.DbgCall{Pc: address, Name: name})
	f.freeRegister = base
}

// getFunctionName returns the name of a callee in error messages.
func getFunctionName(callee ast.Expr) string {
	switch node := callee.(type) {
	case *ast.IdentExpr:
		return node.Value
	case *ast.AttrGetExpr:
		if key, isString := node.Key.(*ast.StringExpr); isString {
			return key.Value
		}
	}
	return "?"
}

// pushRuntimeFunction starts a call that finishRuntimeCall completes after the arguments.
func (f *function) pushRuntimeFunction(name string) (base int) {
	return f.pushExpression(&ast.IdentExpr{Value: name})
}

// finishRuntimeCall replaces the temporaries from base on by the call's result.
func (f *function) finishRuntimeCall(base int) {
	f.emit(lua.OP_CALL, base, f.freeRegister-base, 2)
	f.freeRegister = base + 1
}

// compileExpression evaluates one value into target, which is a local or the first free register.
// A local is written only after all operands have been read.
func (f *function) compileExpression(expression ast.Expr, target int) {
	defer f.leaveNode(f.enterNode(expression))
	base := f.freeRegister
	if !f.compileInstruction(expression, target) {
		f.compileSequence(expression)
		if target != base {
			f.emit(lua.OP_MOVE, target, base, 0)
		}
	}
	f.freeRegister = base
}

// compileInstruction compiles an expression whose last instruction alone writes the result.
func (f *function) compileInstruction(expression ast.Expr, target int) (isCompiled bool) {
	if value := f.evaluateLiteral(expression); value != nil {
		f.emitWide(lua.OP_LOADK, target, f.addConstant(value))
		return true
	} else if index, isBuiltin := f.builtinIndexes[f.getGlobalPath(expression)]; isBuiltin {
		f.emitWide(OpLoadBuiltin, target, index)
		return true
	}
	switch node := expression.(type) {
	case *ast.NilExpr:
		f.emit(lua.OP_LOADNIL, target, target, 0)
	case *ast.TrueExpr:
		f.emit(lua.OP_LOADBOOL, target, 1, 0)
	case *ast.FalseExpr:
		f.emit(lua.OP_LOADBOOL, target, 0, 0)
	case *ast.IdentExpr:
		if source := f.variables[node.Value]; source != nil {
			f.loadVariable(source, target)
		} else {
			f.emitWide(lua.OP_GETGLOBAL, target, f.addConstant(lua.LString(node.Value)))
		}
	case *ast.AttrGetExpr:
		opcode := lua.OP_GETTABLE
		if _, isString := node.Key.(*ast.StringExpr); isString {
			opcode = lua.OP_GETTABLEKS
		}
		f.emit(opcode, target, f.compileToRegister(node.Object), f.compileToOperand(node.Key))
	case *ast.ArithmeticOpExpr:
		opcode, hasOpcode := arithmeticOpcodes[node.Operator]
		if !hasOpcode {
			return false
		}
		f.emit(opcode, target, f.compileToOperand(node.Lhs), f.compileToOperand(node.Rhs))
	case *ast.UnaryMinusOpExpr:
		f.emit(lua.OP_UNM, target, f.compileToRegister(node.Expr), 0)
	case *ast.UnaryNotOpExpr:
		f.emit(lua.OP_NOT, target, f.compileToRegister(node.Expr), 0)
	case *ast.RelationalOpExpr:
		jump := f.compileComparison(node, true)
		f.emit(lua.OP_LOADBOOL, target, 0, 1) // C skips the next instruction.
		f.resolveJumps(jump)
		f.emit(lua.OP_LOADBOOL, target, 1, 0)
	case *ast.FunctionExpr:
		f.compileClosure(node, target)
	default:
		return false
	}
	return true
}

// compileSequence evaluates any other expression into the first free register.
func (f *function) compileSequence(expression ast.Expr) {
	base := f.freeRegister
	switch node := expression.(type) {
	case *ast.FuncCallExpr, *ast.Comma3Expr:
		f.compileValues(node, 1)
	case *ast.TableExpr:
		f.compileTable(node)
	case *ast.LogicalOpExpr:
		f.compileExpression(node.Lhs, base)
		f.emit(lua.OP_TEST, base, 0, encodeFlag(node.Operator == "or"))
		jump := f.emitJump()
		f.compileExpression(node.Rhs, base)
		f.resolveJumps(jump)
	case *ast.ArithmeticOpExpr:
		f.compileOperatorCall(arithmeticFunctions[node.Operator], node.Lhs, node.Rhs)
	case *ast.UnaryLenOpExpr:
		f.compileOperatorCall(LengthFunctionName, node.Expr)
	case *ast.StringConcatOpExpr:
		f.pushRuntimeFunction(ConcatFunctionName)
		for hasNext := true; hasNext; node, hasNext = expression.(*ast.StringConcatOpExpr) {
			f.pushExpression(node.Lhs)
			expression = node.Rhs
		}
		f.pushExpression(expression)
		f.finishRuntimeCall(base)
	default:
		f.raiseError("unsupported expression %T", node)
	}
}

// compileOperatorCall evaluates the first operand before the function, so that a chain needs no register for each operator.
func (f *function) compileOperatorCall(name string, operands ...ast.Expr) {
	base := f.pushExpression(operands[0])
	call := f.pushRuntimeFunction(name)
	f.emit(lua.OP_MOVE, f.reserveRegister(), base, 0)
	for _, operand := range operands[1:] {
		f.pushExpression(operand)
	}
	f.finishRuntimeCall(call)
	f.emit(lua.OP_MOVE, base, call, 0)
}

func (f *function) compileTable(node *ast.TableExpr) {
	table := f.reserveRegister()
	address := f.emit(lua.OP_NEWTABLE, table, 0, 0)
	f.compileTableSizes(node.Fields, table)
	elementCount, batchNumber := 0, 0
	storeBatch := func(operand int) {
		if batchNumber++; batchNumber <= maxOperand {
			f.emit(lua.OP_SETLIST, table, operand, batchNumber)
		} else {
			f.emit(lua.OP_SETLIST, table, operand, 0)
			f.emitWord(batchNumber)
		}
		f.freeRegister = table + 1
	}
	for index, field := range node.Fields {
		switch {
		case field.Key != nil:
			base := f.freeRegister
			f.storeField(f.compileDestination(table, field.Key), f.compileToOperand(field.Value))
			f.freeRegister = base
		case index == len(node.Fields)-1 && hasMultipleValues(field.Value):
			f.compileValues(field.Value, allValues)
			storeBatch(0)
		default:
			f.pushExpression(field.Value)
			if elementCount++; elementCount%lua.FieldsPerFlush == 0 {
				storeBatch(lua.FieldsPerFlush)
			}
		}
	}
	if pendingCount := f.freeRegister - (table + 1); pendingCount > 0 {
		storeBatch(pendingCount)
	}
	// B and C are the initial capacities of the array and of the hash part.
	f.prototype.Code[address] |= uint32(min(len(node.Fields)-elementCount, maxOperand)<<cShift | min(elementCount, maxOperand))
}

// compileTableSizes calls SizeFunctionName, unless the constructor has only names or only a few elements.
func (f *function) compileTableSizes(fields []*ast.Field, table int) {
	const maxExactElementCount = 16
	elementCount, keyedCount, namedCount := 0, 0, 0
	for index, field := range fields {
		if _, isNamed := field.Key.(*ast.StringExpr); isNamed {
			namedCount++
		}
		if field.Key != nil {
			keyedCount++
		} else if index < len(fields)-1 || !hasMultipleValues(field.Value) {
			elementCount++
		}
	}
	if namedCount == len(fields) || keyedCount == 0 && elementCount <= maxExactElementCount {
		return
	}
	base := f.pushRuntimeFunction(SizeFunctionName)
	f.emit(lua.OP_MOVE, f.reserveRegister(), table, 0)
	for _, count := range []int{elementCount, keyedCount} {
		f.emitWide(lua.OP_LOADK, f.reserveRegister(), f.addConstant(lua.LNumber(count)))
	}
	f.finishRuntimeCall(base)
	f.freeRegister = base
}

// fieldDestination holds the operands of a store into a table.
type fieldDestination struct{ opcode, table, key int }

// compileDestination evaluates key. One that may be a number passes through IndexFunctionName.
func (f *function) compileDestination(table int, key ast.Expr) fieldDestination {
	if _, isString := key.(*ast.StringExpr); isString {
		return fieldDestination{lua.OP_SETTABLEKS, table, f.compileToOperand(key)}
	}
	base := f.pushRuntimeFunction(IndexFunctionName)
	f.pushExpression(key)
	f.emit(lua.OP_MOVE, f.reserveRegister(), table, 0)
	f.finishRuntimeCall(base)
	return fieldDestination{lua.OP_SETTABLE, table, base}
}

func (f *function) storeField(destination fieldDestination, value int) {
	f.emit(destination.opcode, destination.table, destination.key, value)
}

// compileCondition returns the jumps that are taken if the truth of condition is expected.
func (f *function) compileCondition(condition ast.Expr, expected bool) (jumps []int) {
	defer f.leaveNode(f.enterNode(condition))
	switch node := condition.(type) {
	case *ast.UnaryNotOpExpr:
		return f.compileCondition(node.Expr, !expected)
	case *ast.RelationalOpExpr:
		return []int{f.compileComparison(node, expected)}
	case *ast.LogicalOpExpr:
		isOr := node.Operator == "or"
		shortCircuits := f.compileCondition(node.Lhs, isOr)
		jumps = f.compileCondition(node.Rhs, expected)
		if isOr == expected {
			return append(shortCircuits, jumps...)
		}
		f.resolveJumps(shortCircuits...)
		return jumps
	}
	base := f.freeRegister
	f.emit(lua.OP_TEST, f.compileToRegister(condition), 0, encodeFlag(expected))
	f.freeRegister = base
	return []int{f.emitJump()}
}

func (f *function) compileComparison(node *ast.RelationalOpExpr, expected bool) (jump int) {
	base, comparison := f.freeRegister, comparisons[node.Operator]
	left, right := f.compileToOperand(node.Lhs), f.compileToOperand(node.Rhs)
	if comparison.isSwapped {
		left, right = right, left
	}
	f.emit(comparison.opcode, encodeFlag(expected != comparison.isNegated), left, right)
	f.freeRegister = base
	return f.emitJump()
}
