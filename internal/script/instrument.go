package script

import (
	"fmt"
	"slices"
	"strings"

	"github.com/yuin/gopher-lua/ast"
)

// gopher-lua has no hooks for allocation, and differs from Lua 5.1 in how it
// converts numbers. The syntax tree is therefore rewritten to call these globals
// (see operators.go), whose names no identifier can shadow.
const (
	concatFunctionName = "(concat)"
	indexFunctionName  = "(index)"
	boundFunctionName  = "(bound)"
)

// maxSyntaxDepth bounds the recursion of the compiler, since a Go stack overflow
// cannot be recovered.
const maxSyntaxDepth = 1000

func checkSyntaxDepth(depth int) {
	if depth > maxSyntaxDepth {
		panic(fmt.Sprintf("chunk has more than %d syntax levels", maxSyntaxDepth))
	}
}

func instrumentBlock(statements []ast.Stmt, depth int) {
	checkSyntaxDepth(depth)
	for index, statement := range statements {
		if assignment, isAssignment := statement.(*ast.AssignStmt); isAssignment && needsTemporaries(assignment) {
			statements[index] = splitAssignment(assignment)
		}
		instrumentStatement(statements[index], depth+1)
	}
}

// needsTemporaries reports whether gopher-lua may miscompile an assignment. It
// stores into a local variable too early: "a, b = b, a" leaves both equal, and
// "a = (f() or g()) and a" overwrites a before reading it.
func needsTemporaries(assignment *ast.AssignStmt) bool {
	_, isLogical := assignment.Rhs[0].(*ast.LogicalOpExpr)
	_, isVariable := assignment.Lhs[0].(*ast.IdentExpr)
	return len(assignment.Lhs)+len(assignment.Rhs) > 2 || (isLogical && isVariable)
}

// splitAssignment evaluates all operands into temporary variables first.
func splitAssignment(assignment *ast.AssignStmt) ast.Stmt {
	line := assignment.Line()
	declaration := setLine(&ast.LocalAssignStmt{}, line)
	declare := func(values ...ast.Expr) ast.Expr {
		name := fmt.Sprintf("(temporary %d)", len(declaration.Names))
		declaration.Names, declaration.Exprs = append(declaration.Names, name), append(declaration.Exprs, values...)
		return setLine(&ast.IdentExpr{Value: name}, line)
	}
	for _, target := range assignment.Lhs {
		if field, isField := target.(*ast.AttrGetExpr); isField {
			field.Object, field.Key = declare(field.Object), declare(field.Key)
		}
	}
	declaration.Exprs = append(declaration.Exprs, assignment.Rhs...)
	block := setLine(&ast.DoBlockStmt{Stmts: []ast.Stmt{declaration}}, line)
	for _, target := range assignment.Lhs {
		store := setLine(&ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{declare()}}, line)
		// Lua 5.1 stores from right to left.
		block.Stmts = slices.Insert(block.Stmts, 1, ast.Stmt(store))
	}
	return block
}

func setLine[Node ast.PositionHolder](node Node, line int) Node {
	node.SetLine(line)
	node.SetLastLine(line)
	return node
}

func instrumentStatement(statement ast.Stmt, depth int) {
	switch node := statement.(type) {
	case *ast.AssignStmt:
		instrumentList(node.Lhs, depth)
		instrumentList(node.Rhs, depth)
		for _, target := range node.Lhs {
			if field, isField := target.(*ast.AttrGetExpr); isField {
				field.Key = guardStoredKey(field.Key, field.Object)
			}
		}
	case *ast.LocalAssignStmt:
		instrumentList(node.Exprs, depth)
		// The compiler takes "local f = function" for "local function f", which the
		// parser distinguishes only by a last line. A surplus value prevents that.
		if len(node.Exprs) == 1 && node.LastLine() == 0 {
			if _, isFunction := node.Exprs[0].(*ast.FunctionExpr); isFunction {
				node.Exprs = append(node.Exprs, setLine(&ast.NilExpr{}, node.Line()))
			}
		}
	case *ast.FuncCallStmt:
		instrumentExpressions(depth, &node.Expr)
	case *ast.DoBlockStmt:
		instrumentBlock(node.Stmts, depth)
	case *ast.WhileStmt:
		instrumentExpressions(depth, &node.Condition)
		instrumentBlock(node.Stmts, depth)
	case *ast.RepeatStmt:
		instrumentExpressions(depth, &node.Condition)
		instrumentBlock(node.Stmts, depth)
	case *ast.IfStmt:
		instrumentExpressions(depth, &node.Condition)
		instrumentBlock(node.Then, depth)
		instrumentBlock(node.Else, depth)
	case *ast.NumberForStmt:
		instrumentExpressions(depth, &node.Init, &node.Limit, &node.Step)
		node.Init, node.Limit, node.Step = coerceBound(node.Init), coerceBound(node.Limit), coerceBound(node.Step)
		instrumentBlock(node.Stmts, depth)
	case *ast.GenericForStmt:
		instrumentList(node.Exprs, depth)
		instrumentBlock(node.Stmts, depth)
	case *ast.FuncDefStmt:
		instrumentExpressions(depth, &node.Name.Func, &node.Name.Receiver)
		instrumentBlock(node.Func.Stmts, depth)
	case *ast.ReturnStmt:
		instrumentList(node.Exprs, depth)
	}
}

func instrumentList(expressions []ast.Expr, depth int) {
	for index := range expressions {
		instrumentExpressions(depth, &expressions[index])
	}
}

func instrumentExpressions(depth int, expressions ...*ast.Expr) {
	checkSyntaxDepth(depth)
	for _, expression := range expressions {
		*expression = instrumentExpression(*expression, depth+1)
	}
}

func instrumentExpression(expression ast.Expr, depth int) ast.Expr {
	switch node := expression.(type) {
	case *ast.NumberExpr:
		node.Value = trimOctalPrefix(node.Value)
	case *ast.AttrGetExpr:
		instrumentExpressions(depth, &node.Object, &node.Key)
	case *ast.TableExpr:
		for _, field := range node.Fields {
			instrumentExpressions(depth, &field.Key, &field.Value)
			field.Key = guardStoredKey(field.Key, nil)
		}
	case *ast.FuncCallExpr:
		instrumentExpressions(depth, &node.Func, &node.Receiver)
		instrumentList(node.Args, depth)
	case *ast.LogicalOpExpr:
		instrumentExpressions(depth, &node.Lhs, &node.Rhs)
	case *ast.RelationalOpExpr:
		instrumentExpressions(depth, &node.Lhs, &node.Rhs)
	case *ast.ArithmeticOpExpr:
		instrumentExpressions(depth, &node.Lhs, &node.Rhs)
	case *ast.UnaryMinusOpExpr:
		instrumentExpressions(depth, &node.Expr)
	case *ast.UnaryNotOpExpr:
		instrumentExpressions(depth, &node.Expr)
	case *ast.UnaryLenOpExpr:
		instrumentExpressions(depth, &node.Expr)
	case *ast.FunctionExpr:
		instrumentBlock(node.Stmts, depth)
	case *ast.StringConcatOpExpr:
		operands := flattenConcatenation(node)
		instrumentList(operands, depth)
		return buildCall(concatFunctionName, operands...)
	}
	return expression
}

// trimOctalPrefix keeps the compiler from reading 010 as 8.
func trimOctalPrefix(literal string) string {
	for len(literal) > 1 && literal[0] == '0' && strings.ContainsAny(literal[1:2], "0123456789") {
		literal = literal[1:]
	}
	return literal
}

func flattenConcatenation(node *ast.StringConcatOpExpr) (operands []ast.Expr) {
	for {
		operands = append(operands, node.Lhs)
		next, isConcatenation := node.Rhs.(*ast.StringConcatOpExpr)
		if !isConcatenation {
			return append(operands, node.Rhs)
		}
		node = next
	}
}

// guardStoredKey passes a key that may be a number through the index function,
// together with the table if evaluating that twice has no side effect.
func guardStoredKey(key, table ast.Expr) ast.Expr {
	if _, isString := key.(*ast.StringExpr); isString || key == nil {
		return key
	}
	if name, isName := table.(*ast.IdentExpr); isName {
		return buildCall(indexFunctionName, key, name)
	}
	return buildCall(indexFunctionName, key)
}

func coerceBound(bound ast.Expr) ast.Expr {
	switch bound.(type) {
	case nil, *ast.NumberExpr, *ast.UnaryLenOpExpr:
		return bound
	}
	return buildCall(boundFunctionName, bound)
}

// buildCall returns a call that takes one value per argument and yields one.
func buildCall(name string, arguments ...ast.Expr) ast.Expr {
	switch last := arguments[len(arguments)-1].(type) {
	case *ast.FuncCallExpr:
		last.AdjustRet = true
	case *ast.Comma3Expr:
		last.AdjustRet = true
	}
	line := arguments[0].Line()
	return setLine(&ast.FuncCallExpr{Func: setLine(&ast.IdentExpr{Value: name}, line), Args: arguments, AdjustRet: true}, line)
}
