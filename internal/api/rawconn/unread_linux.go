package rawconn

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// A TCP reader's kernel acknowledges what the reader has yet to take, so the writer's socket shows nothing of it.
// But if that kernel is ours, sock_diag(7) tells what the reader's socket holds.

// socketID is inet_diag_sockid. Ports and addresses are in network order.
type socketID struct {
	Port, PeerPort       [2]byte
	Address, PeerAddress [16]byte
	Interface            uint32
	Cookie               uint64
}

// unreadAt returns how many bytes wait in the TCP socket that connects reader to writer, or zero if it is on another host.
func unreadAt(reader, writer netip.AddrPort) int {
	var request struct {
		Head             unix.NlMsghdr
		Family, Protocol uint8
		_                [6]byte
		ID               socketID
	}
	request.Head = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	request.Family, request.Protocol, request.ID.Cookie = unix.AF_INET6, unix.IPPROTO_TCP, ^uint64(0) // any cookie
	// The kernel finds a socket of IPv4 by its mapped addresses.
	request.ID.Address, request.ID.PeerAddress = reader.Addr().As16(), writer.Addr().As16()
	binary.BigEndian.PutUint16(request.ID.Port[:], reader.Port())
	binary.BigEndian.PutUint16(request.ID.PeerPort[:], writer.Port())

	kernel, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	defer unix.Close(kernel)
	var reply struct {
		Head            unix.NlMsghdr
		_               [4]byte
		ID              socketID
		Expires, Unread uint32
	}
	// The kernel replies within the write. Any failure leaves a reply of another type, or one about a listener.
	packet, _ := binary.Append(nil, binary.NativeEndian, &request)
	_, _ = unix.Write(kernel, packet)
	packet = make([]byte, binary.Size(reply))
	_, _ = unix.Read(kernel, packet)
	_, _ = binary.Decode(packet, binary.NativeEndian, &reply)
	if reply.Head.Type != unix.SOCK_DIAG_BY_FAMILY || reply.ID.PeerPort != request.ID.PeerPort {
		return 0
	}
	return int(reply.Unread)
}
