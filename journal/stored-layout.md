# The stored layout of full-size players

## Problem

Loading ran at 16 MB/s, and half of the leader's CPU looked up the fields of hashes that the same command was creating.
