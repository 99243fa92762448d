// Package trial has switches for experiments on a full core, chosen by the letters in $X.
package trial

import (
	"os"
	"strings"
)

var letters = os.Getenv("X")

// On reports whether a switch is.
func On(letter string) bool { return strings.Contains(letters, letter) }
