# `ONCE` with a deadline needs no correct clock

The expiry of a token commits together with its deadline, so a later leader refuses the retry even if its clock is slower.

## Problem

An expired token looks like none, so a retry after the TTL applies again. A deadline in the request closes that only under one clock: a leader
whose clock is ahead deletes the token, and its successor, for which the deadline has not passed, runs the retry.

## Options

| Option | Verdict |
| --- | --- |
| Keep the token for a margin beyond the deadline | Safe only within that skew. It remains, at 60 s, so that a late retry still learns the outcome. |
| A monotonic clock in each slot, or the highest expiry of any deleted token | One leader that is a year ahead would make the slot refuse all deadlines for a year. |
| The highest **deadline** of a deleted token, in a record of the slot | Chosen. Clients choose the deadlines, so a wrong server clock refuses requests only up to the latest one in use. It costs one put for each commit that expires such tokens. |

The deadline is an option of `ONCE` and not a new command, so the token stays the first argument, and each client's way to route it still works.
A transaction's token is a `ONCE` without a command after `MULTI`: libraries send `MULTI` and `EXEC` themselves, so neither can take an argument.
The token is looked up before the watches, because a resent transaction has usually lost its `WATCH`.

The record's cached value made the state of a slot 136 bytes instead of two cache lines. Dropping the cached stored version paid for it:
a commit that has allocated a version now stores the last allocated one.
