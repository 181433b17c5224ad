// Package spec holds the formal models of the protocols. Its test, behind the build tag
// "extended", runs the Spin model checker on them.
package spec
