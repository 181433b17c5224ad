package controller

// GroupName names the controllers' Raft group.
const GroupName = groupName
