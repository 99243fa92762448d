package client

import (
	"bytes"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// encoded is a reply as it came, for package apiconv to read without building a message.
type encoded []byte

var leaveEncoded = connect.WithCodec(encodedReplies{})

type encodedReplies struct{}

func (encodedReplies) Name() string { return "proto" }

func (encodedReplies) Marshal(request any) ([]byte, error) {
	return proto.Marshal(request.(proto.Message))
}

func (encodedReplies) Unmarshal(data []byte, reply any) error {
	*reply.(*encoded) = bytes.Clone(data)
	return nil
}
