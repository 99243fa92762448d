package main

import (
	"strconv"

	"github.com/spf13/pflag"
)

// decimal is a flag for a whole number, in which a leading zero does not mean octal.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return err
	}
	return d.Value.Set(strconv.FormatInt(number, 10))
}

// readDecimal makes a decimal of each such flag.
func readDecimal(flags *pflag.FlagSet) {
	flags.VisitAll(func(f *pflag.Flag) {
		switch f.Value.Type() {
		case "int", "int32", "int64", "uint", "uint32", "uint64":
			f.Value = decimal{f.Value}
		}
	})
}
