package asmap

import (
	"encoding/binary"
	"math/bits"
)

// An opcode is written as that many 1 bits and then a 0, which the last one omits.
type opcode int

const (
	opReturn  opcode = iota // the operand is the answer
	opJump                  // take an address bit; on 1 skip operand bits of the program
	opMatch                 // the next address bits equal the pattern, or the answer is the default
	opDefault               // the operand becomes the default
)

// A numberCode writes values from least up in classes of growing width: one 1 bit
// for each class passed over, a 0 unless it is the last class, then the remainder.
type numberCode struct {
	least          uint32
	narrow, widest int
}

var operandCodes = [...]numberCode{
	opReturn:  {1, 15, 24},
	opJump:    {17, 5, 30},
	opMatch:   {2, 1, 8},
	opDefault: {1, 15, 24},
}

// patternLen is the number of address bits under a pattern's leading 1.
func patternLen(pattern uint32) int { return bits.Len32(pattern) - 1 }

// slack is the zero bytes kept after the program, so that an instruction
// that starts inside it can be decoded before its end is checked.
const slack = 16

// A program holds the file's bits in reading order: the first is the top bit of the first byte.
type program []byte

func newProgram(file []byte) program {
	p := make(program, len(file)+slack)
	for i, b := range file {
		p[i] = bits.Reverse8(b)
	}
	return p
}

func (p program) bitLen() int { return (len(p) - slack) * 8 }

// peek returns at least 57 bits from position at, in the top of the word.
func (p program) peek(at int) uint64 {
	return binary.BigEndian.Uint64(p[at/8:]) << (at % 8)
}

// ones counts the 1 bits at the top of word, up to most, and says how many bits that count took.
func ones(word uint64, most int) (count, used int) {
	count = min(bits.LeadingZeros64(^word), most)
	return count, min(count+1, most)
}

// instruction decodes the instruction at a bit position and returns the position after it.
func (p program) instruction(at int) (op opcode, operand uint32, next int) {
	n, used := ones(p.peek(at), int(opDefault))
	op, at = opcode(n), at+used

	code, word := operandCodes[op], p.peek(at)
	class, used := ones(word, code.widest-code.narrow)
	width := code.narrow + class
	passed := uint32(1)<<width - uint32(1)<<code.narrow
	return op, code.least + passed + uint32(word<<used>>(64-width)), at + used + width
}
