package adversary

import (
	"encoding/binary"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Where the fields of an encoded packet begin. A volley is encoded once, and what
// differs between its packets is stamped over it.
const versionAt, kindAt, networkAt, cookieAt, bodyAt = 0, 1, 2, 9, 17

func stampCookie(packet []byte, cookie uint64) { binary.BigEndian.PutUint64(packet[cookieAt:], cookie) }

func stampSubject(push []byte, h prefix.Host) {
	body := (*[18]byte)(push[bodyAt:])
	binary.BigEndian.PutUint64(body[:], h.Hi)
	binary.BigEndian.PutUint64(body[8:], h.Lo)
	binary.BigEndian.PutUint16(body[16:], h.Port)
}

// stampNonce writes a nonce like those of Agent.nonce over one that is, or is zero.
func stampNonce(request []byte, purpose byte, random uint64) {
	request[bodyAt] = purpose
	binary.LittleEndian.PutUint64(request[bodyAt+8:], random)
}
