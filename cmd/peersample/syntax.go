package main

import (
	"bytes"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

// syntaxProblem says what is wrong with a file's syntax. Of a character beyond ASCII,
// such as those that come with text copied from a web page, the parser names only the
// first byte.
func syntaxProblem(text []byte, bad *toml.DecodeError) string {
	line, column := bad.Position()
	culprit := bytes.Split(text, []byte("\n"))[line-1][column-1:]
	char, size := utf8.DecodeRune(culprit)
	switch {
	case size == 0 || char < utf8.RuneSelf:
		return strings.TrimPrefix(bad.Error(), "toml: ") + "\n" + bad.String()
	case size == 1:
		return fmt.Sprintf("the byte 0x%X is not UTF-8: save the file as UTF-8", culprit[0])
	case unicode.IsSpace(char):
		return fmt.Sprintf("%U only looks like a space: type a plain one in its place", char)
	}
	return fmt.Sprintf("unexpected character %#U: delete it, or type the plain one in its place", char)
}
