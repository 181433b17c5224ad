package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"regexp"
	"slices"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/operator/importer/protocol"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/rdb"
	"github.com/slotkv/slotkv/internal/redis/script"
)

// libraryNamePattern also finds the name of a library that slotkv cannot compile.
var libraryNamePattern = regexp.MustCompile(`(?i)^[^\n]*?\sname=["']?(\w+)`)

// librarySet has the code of the function libraries of one source shard, by name. The destination has one set for all shards.
type librarySet map[string][]byte

func (s librarySet) addLibrary(code []byte) {
	name, _, _ := bytes.Cut(code, []byte("\n"))
	if match := libraryNamePattern.FindSubmatch(code); match != nil {
		name = match[1]
	}
	s[string(name)] = bytes.Clone(code)
}

// applyCommand applies a replicated FUNCTION command. Applying any suffix of the stream again yields the same set.
func (s librarySet) applyCommand(args [][]byte) error {
	switch subcommand, lastArgument := args[1], args[len(args)-1]; {
	case command.IsKeyword(subcommand, "load"):
		s.addLibrary(lastArgument)
	case command.IsKeyword(subcommand, "delete"):
		delete(s, string(lastArgument))
	case command.IsKeyword(subcommand, "flush"):
		clear(s)
	case command.IsKeyword(subcommand, "restore") && len(args) > 2:
		codes, err := rdb.DecodeFunctions(rdb.AddOmittedChecksum(args[2]), math.MaxInt64)
		if err != nil {
			return fmt.Errorf("FUNCTION RESTORE: %w", err)
		} else if command.IsKeyword(lastArgument, "flush") {
			clear(s)
		}
		for _, code := range codes {
			s.addLibrary(code)
		}
	default:
		return fmt.Errorf("command FUNCTION %.200s", subcommand)
	}
	return nil
}

// mergeLibraries returns the union of sets, without the libraries that it reports as skipped.
func mergeLibraries(reporter *reporter, sets ...librarySet) librarySet {
	merged, conflictingNames := librarySet{}, map[string]bool{}
	for _, set := range sets {
		for name, code := range set {
			if otherCode, exists := merged[name]; exists && !bytes.Equal(code, otherCode) {
				conflictingNames[name] = true
			}
			merged[name] = code
		}
	}
	var accepted catalog.FunctionSet
	for _, name := range slices.Sorted(maps.Keys(merged)) {
		reason := "function library whose code differs between the source's shards"
		if !conflictingNames[name] {
			err := appendCheckedLibrary(&accepted, merged[name])
			if err == nil {
				continue
			}
			reason = fmt.Sprintf("function library that slotkv rejects with %.200q", err)
		}
		firstLine, _, _ := bytes.Cut(merged[name], []byte("\n"))
		reporter.reportSkipped(firstLine, reason)
		delete(merged, name)
	}
	return merged
}

// appendCheckedLibrary changes set only if the destination can load code beside it.
func appendCheckedLibrary(set *catalog.FunctionSet, code []byte) error {
	name, program, err := script.CompileLibrary(code)
	if err != nil {
		return err
	}
	functions, err := script.ListFunctions(script.Invocation{Program: program, Limits: script.DefaultLimits})
	if err != nil {
		return err
	}
	extended, err := command.AddLibraries(*set, []catalog.FunctionLibrary{catalog.NewFunctionLibrary(name, code, functions)}, false)
	if err == nil {
		err = extended.Validate()
	}
	if err == nil {
		*set = extended
	}
	return err
}

// loadLibraries needs only the application role. Unless replacesLibraries is set, it fails if the destination has other code under one of the names.
func (r *bulkRouter) loadLibraries(ctx context.Context, libraries librarySet, replacesLibraries bool) error {
	args := []string{"FUNCTION", "LOAD"}
	if replacesLibraries {
		args = append(args, "REPLACE")
	}
	for name, code := range libraries {
		if _, err := r.doAll(ctx, []request{newRequest(0, append(args, string(code))...)}); err != nil {
			return fmt.Errorf("load function library %q: %w", name, err)
		}
	}
	return nil
}

// readLibraries returns the libraries of the follower's shard, as of an offset that is not before its AppliedOffset.
func (f *follower) readLibraries() (librarySet, error) {
	libraries := librarySet{}
	if err := fsutil.ReadStateFile(f.pathPrefix+librariesSuffix, stateFormatVersion, &libraries); !errors.Is(err, fs.ErrNotExist) {
		return libraries, err
	}
	return libraries, nil
}

// saveLibraries also reports those that the destination will not accept.
func (f *follower) saveLibraries(libraries librarySet) error {
	mergeLibraries(f.reporter, libraries)
	return fsutil.WriteStateFile(f.pathPrefix+librariesSuffix, stateFormatVersion, libraries)
}

// changeLibraries saves the result of a replicated FUNCTION command.
func (f *follower) changeLibraries(t *translator, args [][]byte) error {
	libraries, err := f.readLibraries()
	if err != nil {
		return err
	} else if err := libraries.applyCommand(args); err != nil {
		return t.skipCommand(err.Error(), nil)
	} else if err := f.saveLibraries(libraries); err != nil {
		return err
	}
	return t.checkSkipped()
}

// installLibraries gives the destination the libraries of followers, and deletes those that only an earlier call has loaded.
// It does nothing once a slot is released, because clients may have changed them since.
func (l *liveImport) installLibraries(ctx context.Context, followers []*follower) (err error) {
	if !l.releasedSlots.IsEmpty() {
		return nil
	}
	sets := make([]librarySet, len(followers))
	for index, f := range followers {
		if sets[index], err = f.readLibraries(); err != nil {
			return err
		}
	}
	libraries := mergeLibraries(l.reporter, sets...)
	if err := l.reporter.checkSkipped(); err != nil && l.source != nil {
		return err
	}
	plan, err := l.directory.updatePlan(ctx, func(p *protocol.Plan) error {
		p.LibraryNames = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(p.LibraryNames, maps.Keys(libraries)))))
		return nil
	})
	if err != nil {
		return err
	}
	for _, name := range plan.LibraryNames {
		if libraries[name] == nil {
			if _, err := l.router.doAll(ctx, []request{newRequest(0, "FUNCTION", "DELETE", name)}); err != nil && !isRejectedWith(err, "ERR Library not found") {
				return fmt.Errorf("delete function library %q: %w", name, err)
			}
		}
	}
	if len(libraries) == 0 {
		return nil
	}
	// One change of the catalog keeps the write pause short.
	payload := rdb.EncodeFunctions(slices.Collect(maps.Values(libraries)))
	if _, err := l.router.doAll(ctx, []request{newRequest(0, "FUNCTION", "RESTORE", string(payload), "REPLACE")}); err != nil {
		return fmt.Errorf("load %d function libraries: %w", len(libraries), err)
	}
	return nil
}
