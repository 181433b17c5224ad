// Package differential sends seeded random commands to slotkv and to a real
// valkey-server, and compares the replies. Its tests need the build tag
// "extended" and valkey-server on PATH:
//
//	go test -tags extended ./test/differential [-seed N] [-commands N]
package differential
