package command

import (
	"bytes"
	"slices"
	"strings"
	"sync"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/redis/script"
)

// maxDeletedNameCount bounds catalog.FunctionSet.DeletedNames.
const maxDeletedNameCount = 16

// FunctionIndex is a catalog.FunctionSet that is prepared for calls. It is immutable.
type FunctionIndex struct {
	Set catalog.FunctionSet
	// byName has lower-case names.
	byName map[string]*indexedFunction
}

type indexedFunction struct {
	name       []byte
	isReadOnly bool
	// compile runs at the first call of any function of the library.
	compile func() (*script.Program, error)
}

// NewFunctionIndex compiles nothing, so it does not delay the apply of an entry.
func NewFunctionIndex(set catalog.FunctionSet) *FunctionIndex {
	index := &FunctionIndex{Set: set, byName: map[string]*indexedFunction{}}
	for _, library := range set.Libraries {
		compile := sync.OnceValues(func() (*script.Program, error) {
			code, err := library.DecompressCode()
			if err != nil {
				return nil, Errorf("ERR %v", err)
			}
			_, program, err := script.CompileLibrary(code)
			return program, err
		})
		for _, function := range library.Functions {
			index.byName[strings.ToLower(function.Name)] = &indexedFunction{[]byte(function.Name), slices.Contains(function.Flags, script.NoWritesFlag), compile}
		}
	}
	return index
}

func (x *FunctionIndex) findFunction(name []byte) *indexedFunction {
	if function := x.byName[string(name)]; function != nil {
		return function
	}
	return x.byName[strings.ToLower(string(name))]
}

func findLibrary(set catalog.FunctionSet, name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(set.Libraries, name, func(l catalog.FunctionLibrary, name string) int { return strings.Compare(l.Name, name) })
}

// AddLibraries accepts a library that set has with the same code, because a cluster client sends one command to every shard.
func AddLibraries(set catalog.FunctionSet, libraries []catalog.FunctionLibrary, mayReplace bool) (catalog.FunctionSet, error) {
	set.Libraries, set.DeletedNames = slices.Clone(set.Libraries), slices.Clone(set.DeletedNames)
	for _, library := range libraries {
		switch index, exists := findLibrary(set, library.Name); {
		case !exists:
			set.Libraries = slices.Insert(set.Libraries, index, library)
		case hasEqualCode(set.Libraries[index], library):
		case mayReplace:
			set.Libraries[index] = library
		default:
			return set, Errorf("ERR Library '%s' already exists", library.Name)
		}
		set.DeletedNames = slices.DeleteFunc(set.DeletedNames, func(name string) bool { return name == library.Name })
	}
	isUsed := map[string]bool{}
	for _, library := range set.Libraries {
		for _, function := range library.Functions {
			name := strings.ToLower(function.Name)
			if isUsed[name] {
				return set, Errorf("ERR Function %s already exists", function.Name)
			}
			isUsed[name] = true
		}
	}
	return set, nil
}

// hasEqualCode does not depend on the compressor, which differs between releases.
func hasEqualCode(first, second catalog.FunctionLibrary) bool {
	firstCode, firstErr := first.DecompressCode()
	secondCode, secondErr := second.DecompressCode()
	return firstErr == nil && secondErr == nil && bytes.Equal(firstCode, secondCode)
}

func deleteLibrary(set catalog.FunctionSet, name string) (catalog.FunctionSet, error) {
	index, exists := findLibrary(set, name)
	if exists {
		set.Libraries = slices.Delete(slices.Clone(set.Libraries), index, index+1)
		set.DeletedNames = append(slices.Clone(set.DeletedNames[max(len(set.DeletedNames)+1-maxDeletedNameCount, 0):]), name)
	} else if !slices.Contains(set.DeletedNames, name) {
		return set, Error("ERR Library not found")
	}
	return set, nil
}
