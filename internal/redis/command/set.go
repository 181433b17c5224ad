package command

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/storage"
)

func init() {
	const inMembers = "O(N) in the number of members given"
	set := keyspace.TypeSet
	RegisterGroup("set",
		&Command{Name: "sadd", Arity: -3, Flags: Write | Fast, Keys: FirstKey, Handler: runSAdd, Complexity: inMembers},
		&Command{Name: "srem", Arity: -3, Flags: Write | Fast | FreesSpace, Keys: FirstKey, Handler: newRemoveHandler(set), Complexity: inMembers},
		&Command{Name: "scard", Arity: 2, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: newLengthHandler(set), Complexity: "O(1)"},
		&Command{Name: "sismember", Arity: 3, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: newFieldHandler(set, (*Context).writeFieldExistence), Complexity: "O(1)"},
		&Command{Name: "smismember", Arity: -3, Flags: ReadOnly | Fast, Keys: FirstKey, Handler: runSMIsMember, Complexity: inMembers},
		&Command{Name: "smembers", Arity: 2, Flags: ReadOnly, Keys: FirstKey, Handler: newListingHandler(set, asSet), Complexity: "O(N) in the size of the set",
			Note: "A set of integers is not returned in sorted order."},
		&Command{Name: "smove", Arity: 4, Flags: Write | Fast, Keys: FirstTwoKeys, Handler: runSMove, Complexity: "O(1)"},
		&Command{Name: "spop", Arity: -2, Flags: Write | Fast | FreesSpace, Keys: FirstKey, Handler: runSPop, Note: samplingNote,
			Complexity: "O(N) in the count; above 65,536, in the size of the set"},
		&Command{Name: "srandmember", Arity: -2, Flags: ReadOnly, Keys: FirstKey, Handler: newRandomHandler(set), Complexity: "O(N) in the count", Note: samplingNote},
		&Command{Name: "sscan", Arity: -3, Flags: ReadOnly, Keys: FirstKey, Handler: newMemberMapScanHandler(set), Complexity: "O(N) in COUNT"},
		&Command{Name: "sintercard", Arity: -3, Flags: ReadOnly, Keys: KeySpec{CountIndex: 1}, Handler: runSInterCard, Complexity: "O(N*K) for K sets, the smallest of size N"},
	)
	for _, variant := range []struct {
		name, complexity string
		operation        keyspace.SetOperation
	}{
		{"sunion", "O(N log K) for K sets of total size N", keyspace.Union},
		{"sinter", "O(N*K) for K sets, the smallest of size N", keyspace.Intersection},
		{"sdiff", "O(N*K) for K sets, the first of size N", keyspace.Difference},
	} {
		RegisterGroup("set",
			&Command{Name: variant.name, Arity: -2, Flags: ReadOnly, Keys: AllKeys, Handler: newCombineHandler(variant.operation), Complexity: variant.complexity},
			&Command{Name: variant.name + "store", Arity: -3, Flags: Write, Keys: destinationAndSources,
				Handler:    newCombineStoreHandler(variant.operation),
				Complexity: variant.complexity, Note: BuildNote},
		)
	}
}

func runSAdd(c *Context) error {
	set, err := c.openMemberMap(keyspace.TypeSet)
	if err != nil {
		return err
	}
	oldCount := set.Count
	addMembers(&set, c.Args[2:])
	c.Reply.WriteInt(set.Count - oldCount)
	return nil
}

func addMembers(set *keyspace.MemberMap, members [][]byte) {
	set.LoadNames(members, 1)
	for _, member := range members {
		if !set.Find(member).Exists {
			set.AppendMember(member)
		}
	}
	set.Commit()
}

func runSMIsMember(c *Context) error {
	set, err := c.openMemberMap(keyspace.TypeSet)
	if err != nil {
		return err
	}
	set.LoadNames(c.Args[2:], 1)
	c.Reply.WriteArrayHeader(len(c.Args) - 2)
	for _, member := range c.Args[2:] {
		c.WriteFlag(set.Find(member).Exists)
	}
	return nil
}

func runSMove(c *Context) error {
	source, err := c.openMemberMap(keyspace.TypeSet)
	if err != nil {
		return err
	}
	destination, err := c.OpenMemberMap(c.Args[2], keyspace.TypeSet)
	if err != nil && source.Exists() {
		return err
	}
	member := source.Find(c.Args[3])
	if c.WriteFlag(member.Exists); member.Exists && !bytes.Equal(source.Key, destination.Key) {
		source.Remove(&member)
		source.Commit()
		addMembers(&destination, c.Args[3:])
	}
	return nil
}

func runSPop(c *Context) error {
	count, hasCount, err := parsePopCount(c.Args[2:], ErrSyntax)
	if err != nil {
		return err
	}
	set, err := c.openMemberMap(keyspace.TypeSet)
	switch {
	case err != nil:
		return err
	case !hasCount:
		member := set.Find(c.writeRandomName(&set))
		set.Remove(&member)
	case count >= set.Count:
		err = c.writeMemberMap(&set, asSet)
		c.Delete(&set.Record)
	case count > keyspace.MaxPickedFields && !c.IsNested && !c.IsDiskFull:
		err = c.popByRebuilding(&set, count)
	default:
		err = c.popMembers(&set, count)
	}
	set.Commit()
	return err
}

func (c *Context) popMembers(set *keyspace.MemberMap, count int64) error {
	// The sample is drawn first, because the sampler expects an unchanged set.
	var members [][]byte
	c.Reply.WriteSetHeader(int(count))
	for sampler := set.NewSampler(count, true); sampler.Next(c.Txn); {
		c.Reply.WriteBulk(sampler.Name())
		c.Txn.ChargeScratch(2 * (len(sampler.Name()) + sliceHeaderBytes))
		members = append(members, bytes.Clone(sampler.Name()))
		if err := c.CheckReplySize(); err != nil {
			return err
		}
	}
	for _, name := range members {
		member := set.Find(name)
		set.Remove(&member)
	}
	return nil
}

// popByRebuilding streams a selection from the old version of the set, and
// builds a new version from the other members.
func (c *Context) popByRebuilding(set *keyspace.MemberMap, count int64) error {
	seed := rand.Uint64()
	if err := c.writeFields(set.NewSelection(count, seed), count, asSet, set.Version); err != nil {
		return err
	}
	members, popped := set.NewReader(), set.NewSelection(count, seed)
	set.StartRewrite(c.GetPartialCommitFunc())
	for hasPopped := popped.Next(c.Txn); members.Next(c.Txn); {
		if hasPopped && bytes.Equal(members.Name(), popped.Name()) {
			hasPopped = popped.Next(c.Txn)
			continue
		}
		set.AppendMember(members.Name())
		if err := set.CommitPartIfNeeded(); err != nil {
			return err
		}
	}
	return nil
}

// openSets omits the repetitions among the keys after the first, which change no result.
func (c *Context) openSets(keys [][]byte) (sets []keyspace.WeightedSet, err error) {
	others := slices.SortedFunc(slices.Values(keys[1:]), bytes.Compare)
	for _, key := range slices.Insert(slices.CompactFunc(others, bytes.Equal), 0, keys[0]) {
		record, err := c.LookupTyped(key, keyspace.TypeSet)
		if err != nil {
			return nil, err
		}
		c.Txn.ChargeScratch(keyspace.EstimateCursorBytes(&record))
		sets = append(sets, keyspace.WeightedSet{Record: record})
	}
	return sets, nil
}

func newCombineHandler(operation keyspace.SetOperation) func(*Context) error {
	return func(c *Context) error {
		sets, err := c.openSets(c.Args[1:])
		if err != nil {
			return err
		}
		// The header needs the count, so a result that is too large to buffer is
		// computed twice: once to count it and once to stream it.
		firstPart := ScanPage{elements: c.newScratchWriter()}
		counter := c.NewSetCombiner(operation, sets, nil)
		for firstPart.elements.Len() < firstPartBytes {
			if !counter.Next(c.Txn) {
				c.Reply.WriteSetHeader(firstPart.elementCount)
				c.Reply.WriteRaw(firstPart.elements.Bytes())
				return nil
			}
			firstPart.Add(counter.GetEntry().Member)
		}
		c.Reply.WriteSetHeader(firstPart.elementCount + int(counter.CountMembers(c.Txn, 0)))
		versions := make([]uint64, len(sets))
		for index := range sets {
			versions[index] = sets[index].Record.Version
		}
		members := c.NewSetCombiner(operation, sets, nil)
		return c.WriteElements(func(reader storage.Reader, w *resp.Writer) bool {
			if !members.Next(reader) {
				return false
			}
			w.WriteBulk(members.GetEntry().Member)
			return true
		}, versions...)
	}
}

func newCombineStoreHandler(operation keyspace.SetOperation) func(*Context) error {
	return func(c *Context) error {
		sets, err := c.openSets(c.Args[2:])
		if err != nil {
			return err
		}
		var commitPart keyspace.PartialCommitFunc
		if operation != keyspace.Union { // A union writes a member for each that it reads.
			commitPart = c.GetPartialCommitFunc()
		}
		members := c.NewSetCombiner(operation, sets, commitPart)
		destination := c.NewMemberMap(c.Lookup(c.Args[1]), keyspace.TypeSet)
		destination.StartRebuild(c.GetPartialCommitFunc())
		for members.Next(c.Txn) {
			destination.AppendMember(members.GetEntry().Member)
			if err := destination.CommitPartIfNeeded(); err != nil {
				return err
			}
		}
		if err := members.GetError(); err != nil {
			return err
		}
		destination.Commit()
		c.Reply.WriteInt(destination.Count)
		return nil
	}
}

func runSInterCard(c *Context) error {
	keyCount, err := ParseIntAtLeast(c.Args[1], 1, Error("ERR numkeys should be greater than 0"))
	if err != nil {
		return err
	}
	if keyCount > int64(len(c.Args)-2) {
		return Error("ERR Number of keys can't be greater than number of args")
	}
	var limit int64
	for options := c.Args[2+keyCount:]; len(options) > 0; options = options[2:] {
		if len(options) < 2 || !IsKeyword(options[0], "limit") {
			return ErrSyntax
		}
		if limit, err = ParseIntAtLeast(options[1], 0, Error("ERR LIMIT can't be negative")); err != nil {
			return err
		}
	}
	sets, err := c.openSets(c.Args[2 : 2+keyCount])
	if err != nil {
		return err
	}
	c.Reply.WriteInt(c.NewSetCombiner(keyspace.Intersection, sets, nil).CountMembers(c.Txn, limit))
	return nil
}
