// Package spec holds the formal model of the migration protocol. Its test, behind the build tag
// "extended", runs the Spin model checker on it.
package spec
