package compiler

import (
	"slices"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

// loop is the innermost loop of a function.
type loop struct {
	firstRegister int
	breakJumps    []int
}

func (f *function) compileStatements(statements []ast.Stmt) {
	for _, statement := range statements {
		f.compileStatement(statement)
		f.freeRegister = len(f.locals)
	}
}

// compileBlock compiles statements in a new scope that starts with the variables called names.
func (f *function) compileBlock(statements []ast.Stmt, names ...string) {
	base := len(f.locals)
	f.declareLocals(names...)
	f.compileStatements(statements)
	f.closeUpvalues(base)
	f.removeLocals(base)
}

func (f *function) compileStatement(statement ast.Stmt) {
	defer f.leaveNode(f.enterNode(statement))
	switch node := statement.(type) {
	case *ast.AssignStmt:
		f.compileAssignment(node.Lhs, node.Rhs)
	case *ast.LocalAssignStmt:
		// The parser distinguishes "local function f" from "local f = function" only by a last line.
		if node.LastLine() != 0 {
			f.declareLocals(node.Names...)
			f.compileExpression(node.Exprs[0], len(f.locals)-1)
		} else {
			f.pushAdjustedList(node.Exprs, len(node.Names))
			f.declareLocals(node.Names...)
		}
	case *ast.FuncCallStmt:
		f.compileValues(node.Expr, 0)
	case *ast.FuncDefStmt:
		f.compileDefinition(node)
	case *ast.DoBlockStmt:
		f.compileBlock(node.Stmts)
	case *ast.IfStmt:
		f.compileIf(node)
	case *ast.WhileStmt:
		f.compileLoop(func() { f.compileWhile(node) })
	case *ast.RepeatStmt:
		f.compileLoop(func() { f.compileRepeat(node) })
	case *ast.NumberForStmt:
		f.compileLoop(func() { f.compileNumericFor(node) })
	case *ast.GenericForStmt:
		f.compileLoop(func() { f.compileGenericFor(node) })
	case *ast.BreakStmt:
		if f.loop == nil {
			f.raiseError("no loop to break")
		}
		f.closeUpvalues(f.loop.firstRegister)
		f.loop.breakJumps = append(f.loop.breakJumps, f.emitJump())
	case *ast.ReturnStmt:
		f.compileReturn(node.Exprs)
	default:
		f.raiseError("Lua 5.1 has no goto and no labels")
	}
}

func (f *function) compileAssignment(targets, values []ast.Expr) {
	isSingle := len(targets) == 1 && len(values) == 1
	if local := f.findLocal(targets[0]); isSingle && local != nil {
		f.compileExpression(values[0], local.register)
		return
	}
	f.checkLimit(len(targets), maxRegisterCount, "variables in one assignment")
	fields := make([]fieldDestination, len(targets))
	for index, target := range targets {
		field, isField := target.(*ast.AttrGetExpr)
		if !isField {
			continue
		}
		// Values are stored from right to left, so a table that a later target replaces is copied.
		compileTable, local := f.compileToRegister, f.findLocal(field.Object)
		if slices.ContainsFunc(targets[index+1:], func(later ast.Expr) bool { return f.findLocal(later) == local }) && local != nil {
			compileTable = f.pushExpression
		}
		fields[index] = f.compileDestination(compileTable(field.Object), field.Key)
	}
	if _, isField := targets[0].(*ast.AttrGetExpr); isSingle && isField {
		f.storeField(fields[0], f.compileToOperand(values[0]))
		return
	}
	base := f.freeRegister
	f.pushAdjustedList(values, len(targets))
	for index, target := range slices.Backward(targets) {
		if name, isName := target.(*ast.IdentExpr); isName {
			f.storeVariable(name.Value, base+index)
		} else {
			f.storeField(fields[index], base+index)
		}
	}
}

func (f *function) storeVariable(name string, source int) {
	switch target := f.variables[name]; {
	case target == nil:
		f.AssignsGlobals = true
		f.emitWide(lua.OP_SETGLOBAL, source, f.addConstant(lua.LString(name)))
	case target.owner == f:
		f.emit(lua.OP_MOVE, target.register, source, 0)
	default:
		f.emit(lua.OP_SETUPVAL, source, f.captureVariable(target), 0)
	}
}

func (f *function) compileDefinition(node *ast.FuncDefStmt) {
	if node.Name.Func != nil {
		f.compileAssignment([]ast.Expr{node.Name.Func}, []ast.Expr{node.Func})
		return
	}
	destination := f.compileDestination(f.compileToRegister(node.Name.Receiver), &ast.StringExpr{Value: node.Name.Method})
	method := f.reserveRegister()
	f.compileClosure(node.Func, method, "self")
	f.storeField(destination, method)
}

func (f *function) compileReturn(values []ast.Expr) {
	base := f.freeRegister
	if len(values) == 1 {
		if call, isCall := values[0].(*ast.FuncCallExpr); isCall && !call.AdjustRet {
			f.compileCall(call, lua.OP_TAILCALL, allValues)
			f.emit(lua.OP_RETURN, base, allValues+1, 0)
			return
		}
	}
	f.emit(lua.OP_RETURN, base, f.pushList(values)+1, 0)
}

func (f *function) compileIf(node *ast.IfStmt) {
	jumps := f.compileCondition(node.Condition, false)
	f.compileBlock(node.Then)
	if len(node.Else) > 0 {
		exit := f.emitJump()
		f.resolveJumps(jumps...)
		f.compileBlock(node.Else)
		jumps = []int{exit}
	}
	f.resolveJumps(jumps...)
}

// compileLoop makes the end of the code of compileBody the destination of break.
func (f *function) compileLoop(compileBody func()) {
	outer := f.loop
	f.loop = &loop{firstRegister: len(f.locals)}
	compileBody()
	f.removeLocals(f.loop.firstRegister)
	f.resolveJumps(f.loop.breakJumps...)
	f.loop = outer
}

func (f *function) compileWhile(node *ast.WhileStmt) {
	start := f.getNextAddress()
	exits := f.compileCondition(node.Condition, false)
	f.compileBlock(node.Stmts)
	f.patchJumps(start, f.emitJump())
	f.resolveJumps(exits...)
}

// compileRepeat keeps the locals of the body in scope for the condition.
func (f *function) compileRepeat(node *ast.RepeatStmt) {
	start := f.getNextAddress()
	f.compileStatements(node.Stmts)
	exits := f.compileCondition(node.Condition, true)
	f.closeUpvalues(f.loop.firstRegister)
	f.patchJumps(start, f.emitJump())
	f.resolveJumps(exits...)
	f.closeUpvalues(f.loop.firstRegister)
}

func (f *function) compileNumericFor(node *ast.NumberForStmt) {
	base, step := f.freeRegister, node.Step
	if step == nil {
		step = &ast.NumberExpr{Value: "1"}
	}
	for _, bound := range []ast.Expr{node.Init, node.Limit, step} {
		_, isLength := bound.(*ast.UnaryLenOpExpr)
		if _, isNumber := f.evaluateLiteral(bound).(lua.LNumber); isNumber || isLength {
			f.pushExpression(bound)
			continue
		}
		call := f.pushRuntimeFunction(BoundFunctionName)
		f.pushExpression(bound)
		f.finishRuntimeCall(call)
	}
	f.declareLocals("(for index)", "(for limit)", "(for step)")
	entry := f.emitWide(lua.OP_FORPREP, base, 0)
	f.compileBlock(node.Stmts, node.Name)
	f.resolveJumps(entry)
	f.patchJumps(entry+1, f.emitWide(lua.OP_FORLOOP, base, 0))
}

func (f *function) compileGenericFor(node *ast.GenericForStmt) {
	base := f.freeRegister
	f.pushAdjustedList(node.Exprs, 3)
	f.declareLocals("(for generator)", "(for state)", "(for control)")
	entry := f.emitJump()
	f.compileBlock(node.Stmts, node.Names...)
	f.resolveJumps(entry)
	f.emit(lua.OP_TFORLOOP, base, 0, len(node.Names))
	f.patchJumps(entry+1, f.emitJump())
}
