package core

import "os"

// loser names one mechanism to leave out, so that its worth can be measured:
// relay, news, guests, din, audit or rotation.
var loser = os.Getenv("PEERSAMPLE_WITHOUT")
