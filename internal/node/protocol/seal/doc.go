// Package seal proves who gave a vote or an Answer, with a key that is agreed once and then serves many.
//
// An attacker wants a reply counted that the verified peer did not give to this very query. So the
// caller's first query has a share, from which only the owner of the peer's ID gets the same key as the
// caller (one-pass Diffie-Hellman). The reply under that key hands over another, which later queries name by a ticket. The
// responder works that one out again from the ticket, so it keeps nothing that a flood or a restart could take.
//
// docs/protocol.md has the formats. Nothing here reads a clock or draws randomness.
//
// # Why a vote is the peer's
//
// The agreement uses the one-step key derivation of NIST SP 800-56C. As in HPKE's base mode, the caller is anonymous,
// and only the owner of the ID gets its key. Nobody else can work out the shared secret, even with replies to shares
// of their own, since those show only hashes of other secrets. That rests on the gap Diffie-Hellman assumption, with
// HMAC taken as a random oracle. It is an argument, and no machine has checked it.
//
// So a box that opens under the agreed key was made by the peer, and nobody else has read the ticket's key in it. To be
// handed that key, an attacker would need a share of its own that hashes to the same 128-bit ticket. Each later box
// is therefore the peer's too. Every box covers its query and a fresh nonce, so it answers only that one.
//
// The same holds for a kept secret, and so for each tag. An Answer's box or tag covers all that a signature would, so
// the peer has as freshly proved its key, its address and its flags. The kinds keep an Answer's box from passing as
// a vote, and its transcript begins with a byte that no length of a text does. Whoever strips an offer only gets a signature sent.
//
// The scheme departs from the textbook in three ways:
//
//   - A share serves all new peers of one poll, or the challenges of half a minute. Each peer can compute only its own
//     shared secret, which it could also have done for a share that it had merely seen. The ID and the address are
//     hashed in, so no two have the same key.
//   - The ID both signs and agrees. X25519 clears the cofactor, and its result is only ever hashed, under a label that
//     no signature uses. So no reply helps to forge a signature. Thormarker (https://eprint.iacr.org/2021/509) proves
//     that for a like scheme. The nonce of a signature comes from the other half of the seed's hash.
//   - The agreed key only hands over another, so that the responder keeps no table.
//
// # Attacks, and why they fail
//
//   - A replayed query gets another reply under the same nonce. But the salt is a keyed hash of all that is sealed. Two
//     different boxes share one by a chance of 2^-64, and that could forge a vote only in the 3 s for which their query
//     is open. Someone who sees that query, and gets all the 100,000 boxes that a node makes in that time, has a chance
//     of 2^-32. The cookie is not in the associated data, so a repeat is the same query.
//   - A machine is restored from a snapshot. The responder counts nothing and draws nothing, and the caller takes
//     the system's randomness afresh for each poll.
//   - A caller's secrets are stolen. They fool that caller alone, for at most a day. Its ID plays no part.
//   - Tags are gathered ahead. Every peer knows a ticket, and can ask for tags under it. But a nonce has 64 bits, so
//     a day of 1,000 a second fits one challenge in 2^37.
//   - A responder's seed is stolen. The thief is that node, and can read its recorded boxes, for which anyone could have asked.
//   - A relay passes a query on, or an ID shares another's X25519 key. The network, the share, the whole ID and the
//     address are hashed into the agreed key. A tag covers the address. A query with a ticket names none, but goes
//     only where the peer has just been verified.
//   - A point of low order is given. Both ends refuse it, and no such ID is ever verified.
//   - A ticket or a reply is replayed. A ticket proves nothing: each query needs its cookie, and each reply its query's nonce.
//   - Fresh shares flood a node. The cookie and the quotas come before the agreement, which counts twice toward
//     a prefix's own quotas. Few offers are taken up, and none in a flood. The responder has no table, and the
//     caller's has only the hosts of its memory, at most four in a prefix.
package seal
