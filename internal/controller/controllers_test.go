package controller

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusListsAVoterThatTheFlagOmits(t *testing.T) {
	l, _ := startControllers(t)
	var voters []string
	for _, member := range l.replica.GetStatus().Members {
		voters = append(voters, member.Address)
	}
	l.config.Controllers = voters[:2]
	var listed []string
	for _, controller := range l.group.listControllers() {
		listed = append(listed, controller.Address)
	}
	require.Len(t, listed, 3)
	require.ElementsMatch(t, voters, listed)
}
