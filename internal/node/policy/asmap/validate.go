package asmap

import (
	"errors"
	"fmt"
)

// ErrInvalid marks a file that is damaged or is something else.
var ErrInvalid = errors.New("not an AS map in Bitcoin Core's format, or damaged")

const addressBits = 128

// validate proves that every address reaches an answer inside the program, so Lookup checks nothing.
func validate(p program) error {
	if p.bitLen() == 0 {
		return errors.New("the file is empty")
	}
	end, err := validateBranch(p, 0, addressBits)
	if err != nil {
		return err
	}
	if extra := p.bitLen() - end; extra > 7 || p.peek(end) != 0 {
		return fmt.Errorf("unexpected data after byte %d", end/8)
	}
	// A few zero bytes are such a program, and would put the whole network in one group.
	if op, _, _ := p.instruction(0); op == opReturn {
		return errors.New("it gives every address the same AS")
	}
	return nil
}

// validateBranch checks the subtree at a position, with left address bits unread, and returns its end.
// Each call takes an address bit, which bounds the depth.
func validateBranch(p program, at, left int) (int, error) {
	// Defaults take no address bit, so a run of them could make every lookup slow.
	for previous := opJump; ; {
		op, operand, next := p.instruction(at)
		if next > p.bitLen() {
			return 0, errors.New("the file ends too soon")
		}
		switch op {
		case opReturn:
			return next, nil
		case opJump:
			left--
		case opMatch:
			left -= patternLen(operand)
		case opDefault:
			if previous == opDefault {
				return 0, fmt.Errorf("repeated default at byte %d", at/8)
			}
		}
		if left < 0 {
			return 0, fmt.Errorf("byte %d reads past the end of an address", at/8)
		}
		if op == opJump {
			end, err := validateBranch(p, next, left)
			if err != nil {
				return 0, err
			}
			if uint32(end-next) != operand {
				return 0, fmt.Errorf("the jump at byte %d misses its branch", at/8)
			}
			next = end
		}
		at, previous = next, op
	}
}
