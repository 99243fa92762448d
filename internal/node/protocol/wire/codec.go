package wire

import (
	"encoding/binary"
	"errors"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

var order = binary.BigEndian

// Why Parse refuses a packet. They are constants so that a flood of bad packets
// allocates nothing.
var (
	ErrMalformed    = errors.New("malformed packet")
	ErrVersion      = errors.New("packet of another protocol version")
	ErrOtherNetwork = errors.New("packet of another network")
)

// markSize bytes of the network's digest are in every header, from markAt on.
const markAt, markSize = 2, 6

// lengthMark is added to the length of the service key in an Answer, or else anchorMark. No flag could say that: release 0.8 sets all eight.
const lengthMark, anchorMark = 0x80, 0x80 + MaxServiceKey + 1

func markOf(anchored bool) byte {
	if anchored {
		return anchorMark
	}
	return lengthMark
}

func readLength(b byte) (length int, anchored bool) {
	return int(b - markOf(b >= anchorMark)), b >= anchorMark
}

var zeros [MaxPacket]byte

// KindOf returns the kind that a packet claims, without checking the rest.
func KindOf(b []byte) Kind {
	if len(b) < headerSize {
		return 0
	}
	return Kind(b[1])
}

// AppendMarshal appends the encoding of p.
func (n *Network) AppendMarshal(b []byte, p *Packet) []byte {
	start := len(b)
	b = append(b, Version, byte(p.Kind))
	b = append(b, n.digest[:markSize]...)
	b = append(b, byte(p.Flags))
	b = order.AppendUint64(b, p.Cookie)
	if p.Kind == Answer {
		p.Facts.mask(b[start+markAt:])
	}
	switch {
	case p.Kind == Push:
		return AppendHost(b, p.Host)
	case p.Short && (p.Kind == Challenge || p.Kind == Answer):
		return appendShort(b, start, p)
	}
	echo := p.Echo()
	b = append(b, echo[:]...)
	switch p.Kind {
	case Pull:
		if p.Brief && p.Flags&Crawl == 0 {
			return append(b, zeros[:hostSize]...)
		}
		return append(b, zeros[:start+PullSize-len(b)]...)
	case Ping, Cookie:
		return AppendHost(b, p.Host)
	case Challenge:
		b = appendOffer(append(AppendHost(b, p.Host), p.Nonce[:]...), p.Share)
		b = append(b, zeros[:start+ChallengeSize-termsSize-editionSize-len(b)]...)
		return appendEdition(appendTerms(b, p.Terms), p.Edition)
	case Fetch, Piece:
		return append(b, p.Body...)
	case Answer:
		b = AppendHost(b, p.Host)
		b = append(b, p.Key[:]...)
		b = append(b, p.Signature[:]...)
		b = order.AppendUint16(b, p.ServicePort)
		b = append(b, byte(len(p.ServiceKey))+markOf(p.Anchored))
		return append(append(b, p.ServiceKey...), p.Path...)
	case Peers:
		return append(b, p.Tips...)
	default:
		return b
	}
}

// Parse decodes b into p, setting only the fields of the packet's kind. It
// allocates nothing, and does not look at padding.
func (n *Network) Parse(b []byte, p *Packet) error {
	if len(b) < headerSize || len(b) > MaxPacket {
		return ErrMalformed
	}
	if err := n.checkHeader(b); err != nil {
		return err
	}
	p.Kind, p.Flags, p.Cookie = Kind(b[1]), Flags(b[8]), order.Uint64(b[9:])
	if p.Kind == Answer {
		p.Facts = n.readFacts(b[markAt:])
	}
	if p.Short = (p.Kind == Challenge || p.Kind == Answer) && len(b) <= maxShort; p.Short {
		return parseShort(b, p)
	}
	if !wellSized(p.Kind, b) {
		return ErrMalformed
	}
	body := b[headerSize:]
	if p.Kind == Push {
		p.Host = readHost(body)
		return nil
	}
	p.Nonce, p.Brief, body = Nonce(body), false, body[nonceSize:]
	switch p.Kind {
	case Pull:
		p.Brief = len(b) < PullSize
	case Ping, Cookie:
		p.Host = readHost(body)
	case Challenge:
		p.Host, p.Nonce, p.Edition = readHost(body), Nonce(body[hostSize:]), readEdition(body[len(body)-editionSize:])
		p.Share, p.Terms = readOffer(body[hostSize+nonceSize:]), readTerms(body[len(body)-editionSize-termsSize:])
	case Fetch, Piece:
		p.Body = body
	case Answer:
		p.Host, body = readHost(body), body[hostSize:]
		body = body[copy(p.Key[:], body):]
		body = body[copy(p.Signature[:], body):]
		length, anchored := readLength(body[serviceHeadSize-1])
		end := serviceHeadSize + length
		p.Anchored, p.ServicePort, p.ServiceKey, p.Path = anchored, order.Uint16(body), body[serviceHeadSize:end], body[end:]
	case Peers:
		p.Tips = body
	default:
	}
	return nil
}

// checkHeader refuses a packet of another version or network. It must have a whole header.
// An Answer's mark may hold Facts. One of another network matches no request.
func (n *Network) checkHeader(b []byte) error {
	if b[0] != Version {
		return ErrVersion
	}
	if Kind(b[1]) != Answer && [markSize]byte(b[markAt:]) != [markSize]byte(n.digest[:]) {
		return ErrOtherNetwork
	}
	return nil
}

func wellSized(kind Kind, b []byte) bool {
	switch kind {
	case Ping, Cookie:
		return len(b) == PingSize
	case Challenge:
		return len(b) == ChallengeSize
	case Answer:
		if len(b) < AnswerSize || len(b) > ChallengeSize {
			return false
		}
		length, anchored := readLength(b[AnswerSize-1])
		path := len(b) - AnswerSize - length
		return (path > 0 || path == 0 && !anchored) && path%nonceSize == 0
	case Pull:
		// Even a brief one pays for the Cookie that it may get. A crawl's lists are not rationed at first, so it pays for those.
		return len(b) == PullSize || len(b) == PingSize && Flags(b[8])&Crawl == 0
	case Peers:
		return len(b) >= peersSize && Tips(b[headerSize+nonceSize:]).wellSized()
	case Push:
		return len(b) == PushSize
	case Fetch, Piece:
		return len(b) >= headerSize+nonceSize+fileHeadSize
	}
	return false
}

// AppendHost appends a host's 18 bytes.
func AppendHost(b []byte, h prefix.Host) []byte {
	return order.AppendUint16(order.AppendUint64(order.AppendUint64(b, h.Hi), h.Lo), h.Port)
}

func readHost(b []byte) prefix.Host {
	return prefix.Host{Hi: order.Uint64(b), Lo: order.Uint64(b[8:]), Port: order.Uint16(b[16:])}
}
