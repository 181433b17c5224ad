// Package script runs Lua scripts in a sandbox with Valkey's libraries and
// conversion rules. It reaches data only through a Host.
package script

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"sync"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/parse"

	"github.com/slotkv/slotkv/internal/redis/script/compiler"
)

const (
	// MaxBodyBytes bounds the source of one script, and so its compile time.
	MaxBodyBytes = 1 << 20
	// LargeBodyBytes of source take about a millisecond to compile.
	LargeBodyBytes = 4 << 10

	chunkName = "user_script"

	// A compiled function takes at most about compiledFunctionBytes, and its code
	// takes about compiledBytesPerSourceByte.
	compiledFunctionBytes      = 4096
	compiledBytesPerSourceByte = 8
	maxCacheBytes              = 16 << 20
)

// Digest is the SHA-1 of a script's body in lower-case hexadecimal.
type Digest [2 * sha1.Size]byte

// ComputeDigest returns the digest of body.
func ComputeDigest(body []byte) (digest Digest) {
	sum := sha1.Sum(body)
	hex.Encode(digest[:], sum[:])
	return digest
}

// ParseDigest accepts a digest in either case.
func ParseDigest(text []byte) (digest Digest, ok bool) {
	var sum [sha1.Size]byte
	if len(text) != len(digest) {
		return digest, false
	}
	_, err := hex.Decode(sum[:], text)
	hex.Encode(digest[:], sum[:])
	return digest, err == nil
}

// Program is a compiled script. It is immutable and shared between goroutines.
type Program struct {
	// SHA is the script's Digest as a string.
	SHA string
	// HasShebang reports a first line "#!lua", and HasNoWritesFlag its flag no-writes.
	HasShebang, HasNoWritesFlag bool

	chunk          compiler.Chunk
	estimatedBytes int
}

// Compile compiles body. The text of an error is a RESP error reply.
func Compile(body []byte) (*Program, error) {
	digest := ComputeDigest(body)
	program := &Program{SHA: string(digest[:])}
	source, err := program.parseShebang(body)
	if err != nil {
		return nil, err
	}
	if program.chunk, err = compileChunk(source, chunkName); err != nil {
		return nil, fmt.Errorf("ERR Error compiling script (new function): %w", err)
	}
	program.estimatedBytes = estimateCompiledBytes(program.chunk.Prototype, len(body))
	return program, nil
}

// parseShebang returns body without the shebang, whose line stays counted.
func (p *Program) parseShebang(body []byte) (source []byte, err error) {
	if !bytes.HasPrefix(body, []byte("#!")) {
		return body, nil
	}
	lineEnd := bytes.IndexByte(body, '\n')
	if lineEnd < 0 {
		return nil, errors.New("ERR Invalid script shebang")
	}
	fields := strings.Fields(string(body[:lineEnd]))
	if !strings.EqualFold(fields[0], "#!lua") {
		return nil, fmt.Errorf("ERR Could not find scripting engine '%.128s'", fields[0][2:])
	}
	p.HasShebang = true
	for _, option := range fields[1:] {
		flags, isFlags := strings.CutPrefix(option, "flags=")
		if !isFlags {
			return nil, fmt.Errorf("ERR Unknown lua shebang option: %.128s", option)
		}
		for flag := range strings.SplitSeq(flags, ",") {
			switch flag {
			case "no-writes":
				p.HasNoWritesFlag = true
			case "", "allow-oom", "allow-stale", "allow-cross-slot-keys", "no-cluster":
			default:
				return nil, fmt.Errorf("ERR Unexpected flag in script shebang: %.128s", flag)
			}
		}
	}
	return body[lineEnd:], nil
}

func compileChunk(source []byte, name string) (compiler.Chunk, error) {
	if len(source) > MaxBodyBytes {
		return compiler.Chunk{}, fmt.Errorf("source of %d bytes exceeds the limit of %d", len(source), MaxBodyBytes)
	}
	statements, err := parse.Parse(bytes.NewReader(disambiguateComments(source)), name)
	if err != nil {
		return compiler.Chunk{}, errors.New(strings.Join(strings.Fields(fmt.Sprintf("%.512s", err)), " "))
	}
	return compiler.Compile(statements, name, parseNumber, getBuiltinIndexes())
}

func estimateCompiledBytes(prototype *lua.FunctionProto, sourceBytes int) int {
	total := compiledFunctionBytes + compiledBytesPerSourceByte*sourceBytes
	for _, nested := range prototype.FunctionPrototypes {
		total += estimateCompiledBytes(nested, 0)
	}
	return total
}

// Cache holds compiled programs up to a fixed size, evicting at random. It says
// nothing about which scripts are loaded. The zero value is ready for use.
type Cache struct {
	mutex     sync.RWMutex
	programs  map[Digest]*Program
	byteCount int
	// largeCompilation bounds the processors and the memory that compilers use.
	largeCompilation sync.Mutex
}

// Find returns the cached program with digest, or nil.
func (c *Cache) Find(digest Digest) *Program {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.programs[digest]
}

// Compile returns the program of body, compiling it unless it is cached.
func (c *Cache) Compile(body []byte) (*Program, error) {
	digest := ComputeDigest(body)
	if program := c.Find(digest); program != nil {
		return program, nil
	}
	if len(body) >= LargeBodyBytes {
		c.largeCompilation.Lock()
		defer c.largeCompilation.Unlock()
		if program := c.Find(digest); program != nil {
			return program, nil
		}
	}
	program, err := Compile(body)
	if err == nil {
		c.add(digest, program)
	}
	return program, err
}

func (c *Cache) add(digest Digest, program *Program) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.programs == nil {
		c.programs = make(map[Digest]*Program)
	} else if c.programs[digest] != nil {
		return
	}
	c.byteCount += program.estimatedBytes
	for evictedDigest, evicted := range c.programs {
		if c.byteCount <= maxCacheBytes {
			break
		}
		c.byteCount -= evicted.estimatedBytes
		delete(c.programs, evictedDigest)
	}
	c.programs[digest] = program
}
