package script

import (
	lua "github.com/yuin/gopher-lua"
)

// tableSorter is a quicksort that chooses its pivots as Lua 5.1 does, because they decide the order of equal elements.
type tableSorter struct {
	in         *interpreter
	state      *lua.LState
	table      *lua.LTable
	comparator *lua.LFunction // or nil
}

func (in *interpreter) sortTable(state *lua.LState) int {
	sorter := tableSorter{in, state, in.checkWritableTable(state, 1), state.OptFunction(2, nil)}
	sorter.sortRange(1, getLength(sorter.table))
	return 0
}

func (s *tableSorter) isLess(left, right lua.LValue) bool {
	s.in.countStep(s.state)
	if s.comparator != nil {
		return lua.LVAsBool(callFunction(s.state, s.comparator, left, right))
	}
	leftText, isLeftString := left.(lua.LString)
	if rightText, isRightString := right.(lua.LString); isLeftString && isRightString {
		return leftText < rightText
	}
	return s.state.LessThan(left, right)
}

func (s *tableSorter) swapElements(firstIndex, secondIndex int) {
	first := s.table.RawGetInt(firstIndex)
	s.table.RawSetInt(firstIndex, s.table.RawGetInt(secondIndex))
	s.table.RawSetInt(secondIndex, first)
}

func (s *tableSorter) orderPair(lowIndex, highIndex int) (isSwapped bool) {
	if isSwapped = s.isLess(s.table.RawGetInt(highIndex), s.table.RawGetInt(lowIndex)); isSwapped {
		s.swapElements(lowIndex, highIndex)
	}
	return isSwapped
}

// sortRange sorts the elements from first to last. It recurses into the shorter side, which bounds its depth.
func (s *tableSorter) sortRange(first, last int) {
	for first < last {
		middle := (first + last) / 2
		if s.orderPair(first, last); middle > first && !s.orderPair(first, middle) {
			s.orderPair(middle, last)
		}
		if last-first <= 2 {
			return
		}
		if pivotIndex := s.partitionRange(first, middle, last); pivotIndex-first < last-pivotIndex {
			s.sortRange(first, pivotIndex-1)
			first = pivotIndex + 1
		} else {
			s.sortRange(pivotIndex+1, last)
			last = pivotIndex - 1
		}
	}
}

// partitionRange takes three ordered elements, and returns the final index of the one at middle.
func (s *tableSorter) partitionRange(first, middle, last int) int {
	pivot, low, high := s.table.RawGetInt(middle), first, last-1
	checkBounds := func(index int) {
		if index < first || index > last {
			s.state.RaiseError("invalid order function for sorting")
		}
	}
	for s.swapElements(middle, high); ; s.swapElements(low, high) {
		for low++; s.isLess(s.table.RawGetInt(low), pivot); low++ {
			checkBounds(low)
		}
		for high--; s.isLess(pivot, s.table.RawGetInt(high)); high-- {
			checkBounds(high)
		}
		if high < low {
			s.swapElements(last-1, low)
			return low
		}
	}
}
