package scenario

import (
	"errors"
	"fmt"
	"strings"
)

// byteOrderMark is what some editors put at the start of a UTF-8 file.
const byteOrderMark = "\uFEFF"

// ReadLines calls entry for each line of a list that holds more than space and
// a # comment, without those. Errors come back with the line's number.
func ReadLines(text string, entry func(number int, line string) error) error {
	number := 0
	for line := range strings.Lines(strings.TrimPrefix(text, byteOrderMark)) {
		number++
		var err error
		content, _, _ := strings.Cut(line, "#")
		if strings.ContainsAny(strings.TrimRight(line, "\r\n"), "\r\x00") {
			// Otherwise a comment on the first line would silently swallow the file.
			err = errors.New("the file must be UTF-8 text, not UTF-16, with LF or CRLF line ends")
		} else if content = strings.TrimSpace(content); content != "" {
			err = entry(number, content)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	return nil
}
