// Package mutationtest changes source files through `go build -overlay`, so that neither a mutant nor a
// test hook lives in the product's source.
package mutationtest

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Overlay maps the absolute path of each changed or added file to its text. A change that no longer
// fits the source returns an error.
type Overlay map[string]string

// WriteOverlay returns the path of an overlay that applies Overlay.Replace to the file at path.
func WriteOverlay(t testing.TB, path string, replacements ...string) string {
	t.Helper()
	path, err := filepath.Abs(path)
	require.NoError(t, err)
	overlay := Overlay{}
	require.NoError(t, overlay.Replace(path, replacements...))
	overlayPath, err := overlay.Write(t.TempDir())
	require.NoError(t, err)
	return overlayPath
}

func (o Overlay) readFile(path string) (string, error) {
	if text, isChanged := o[path]; isChanged {
		return text, nil
	}
	source, err := os.ReadFile(path)
	return string(source), err
}

// Replace takes pairs of old and new text. Each old text must occur exactly once in the file at path.
func (o Overlay) Replace(path string, replacements ...string) error {
	text, err := o.readFile(path)
	if err != nil {
		return err
	}
	for pair := replacements; len(pair) > 0; pair = pair[2:] {
		if count := strings.Count(text, pair[0]); count != 1 {
			return fmt.Errorf("%s contains %q %d times, expected once", path, pair[0], count)
		}
		text = strings.Replace(text, pair[0], pair[1], 1)
	}
	o[path] = text
	return nil
}

// Prepend inserts statement at the start of each function of the file at path that has one of names.
// It keeps the line numbers.
func (o Overlay) Prepend(path, statement string, names ...string) error {
	for _, name := range names {
		isFound, err := o.editDeclarations(path, func(declaration ast.Decl) (start, end token.Pos, text string) {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Name.Name == name && function.Body != nil {
				return function.Body.Lbrace + 1, function.Body.Lbrace + 1, statement + ";"
			}
			return 0, 0, ""
		})
		if err != nil {
			return err
		} else if !isFound {
			return fmt.Errorf("%s has no function %s", path, name)
		}
	}
	return nil
}

// SetConstant gives a package-level constant, in any file of directory, the value of expression.
func (o Overlay) SetConstant(directory, name, expression string) error {
	paths, _ := filepath.Glob(filepath.Join(directory, "*.go")) // Only a malformed pattern fails.
	for _, path := range paths {
		if text, err := o.readFile(path); err != nil || strings.HasSuffix(path, "_test.go") || !strings.Contains(text, name) {
			continue
		}
		var original string
		isFound, err := o.editDeclarations(path, func(declaration ast.Decl) (start, end token.Pos, text string) {
			if value := findConstantValue(declaration, name); value != nil {
				original = types.ExprString(value)
				return value.Pos(), value.End(), expression
			}
			return 0, 0, ""
		})
		if isFound {
			o[path] += "\nconst _ = " + original + "\n" // It may be the only use of an import.
		}
		if isFound || err != nil {
			return err
		}
	}
	return fmt.Errorf("%s has no constant %s", directory, name)
}

func findConstantValue(declaration ast.Decl, name string) ast.Expr {
	if group, isGroup := declaration.(*ast.GenDecl); isGroup && group.Tok == token.CONST {
		for _, spec := range group.Specs {
			constants := spec.(*ast.ValueSpec)
			for index, value := range constants.Values {
				if constants.Names[index].Name == name {
					return value
				}
			}
		}
	}
	return nil
}

// editDeclarations replaces the range that edit returns for each declaration, unless its start is 0.
func (o Overlay) editDeclarations(path string, edit func(ast.Decl) (start, end token.Pos, text string)) (isChanged bool, err error) {
	source, err := o.readFile(path)
	if err != nil {
		return false, err
	}
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	if err != nil {
		return false, err
	}
	for index := len(file.Decls) - 1; index >= 0; index-- {
		if start, end, text := edit(file.Decls[index]); start.IsValid() {
			source = source[:start-file.FileStart] + text + source[end-file.FileStart:]
			o[path], isChanged = source, true
		}
	}
	return isChanged, nil
}

// Write stores the overlay in directory, and returns the argument of the flag -overlay.
func (o Overlay) Write(directory string) (overlayPath string, err error) {
	replacementPaths := map[string]string{}
	for path, text := range o {
		replacementPaths[path] = filepath.Join(directory, fmt.Sprintf("%d-%s", len(replacementPaths), filepath.Base(path)))
		if err := os.WriteFile(replacementPaths[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacementPaths})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o600)
}
