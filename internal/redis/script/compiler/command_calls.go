package compiler

import (
	"strconv"
	"strings"

	"github.com/yuin/gopher-lua/ast"
)

const maxCommandCalls = 16

// CommandCall is a call of the form redis.call('NAME', KEYS[KeyNumber], ...) that also passes an element of ARGV.
// It is only a hint, because the call may not run, and the script may change any of these tables.
type CommandCall struct {
	// CommandName is in lower case.
	CommandName string
	KeyNumber   int
	// ArgumentNumbers[i] is n if argument i of the command is ARGV[n], and otherwise 0.
	ArgumentNumbers [4]int
}

func (c *chunkState) recordCommandCall(call *ast.FuncCallExpr, functionName string) {
	if functionName != "call" && functionName != "pcall" || len(call.Args) < 3 || len(c.CommandCalls) == maxCommandCalls {
		return
	}
	recorded := CommandCall{KeyNumber: c.getElementNumber(call.Args[1], "KEYS")}
	for i := 2; i < min(len(call.Args), len(recorded.ArgumentNumbers)); i++ {
		recorded.ArgumentNumbers[i] = c.getElementNumber(call.Args[i], "ARGV")
	}
	if name, isString := call.Args[0].(*ast.StringExpr); isString && recorded.KeyNumber > 0 && recorded.ArgumentNumbers != [4]int{} {
		recorded.CommandName = strings.ToLower(name.Value)
		c.CommandCalls = append(c.CommandCalls, recorded)
	}
}

// getElementNumber returns n for the expression tableName[n], or for a local variable that was declared with it, and otherwise 0.
func (c *chunkState) getElementNumber(expression ast.Expr, tableName string) (number int) {
	if name, isName := expression.(*ast.IdentExpr); isName && c.variables[name.Value] != nil {
		expression = c.variables[name.Value].initializer
	}
	if element, isElement := expression.(*ast.AttrGetExpr); isElement {
		table, isName := element.Object.(*ast.IdentExpr)
		if key, isNumber := element.Key.(*ast.NumberExpr); isNumber && isName && table.Value == tableName {
			number, _ = strconv.Atoi(key.Value)
		}
	}
	return number
}
