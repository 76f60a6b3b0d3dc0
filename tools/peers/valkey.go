package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"strconv"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

var valkeyGetPrefix = fmt.Sprintf("*2\r\n$3\r\nGET\r\n$%d\r\n", len(token.ID{}))

// valkeySession sends one GET per check. A batch is a pipeline.
type valkeySession struct {
	reader      *bufio.Reader
	answerCount uint64
}

func dialValkey(ctx context.Context, options loadgen.UnaryOptions) (net.Conn, loadgen.Session, error) {
	socket, err := options.DialTLS(ctx, "resp")
	return socket, &valkeySession{reader: bufio.NewReader(socket)}, err
}

func (s *valkeySession) AppendRequests(buffer []byte, checks []*loadgen.Check) ([]byte, error) {
	for _, check := range checks {
		id, err := token.Parse(check.Token)
		if err != nil {
			return buffer, err
		}
		buffer = append(append(append(buffer, valkeyGetPrefix...), id[:]...), "\r\n"...)
	}
	return buffer, nil
}

func (s *valkeySession) ReadAnswer() (requestIndex uint64, answer loadgen.Answer, err error) {
	line, err := s.reader.ReadSlice('\n')
	if err != nil {
		return 0, answer, err
	}
	size, err := strconv.Atoi(string(bytes.TrimSpace(line[1:])))
	if line[0] != '$' || err != nil {
		return 0, answer, fmt.Errorf("reply=%q, expected a bulk string", line)
	}
	var value []byte
	if size >= 0 {
		if value, err = readBytes(s.reader, size+len("\r\n")); err != nil {
			return 0, answer, err
		}
		value = value[:size]
	}
	s.answerCount++
	return s.answerCount - 1, parseRow(value), nil
}

// readBytes returns bytes that are valid until the next read. size must fit the reader's buffer.
func readBytes(reader *bufio.Reader, size int) ([]byte, error) {
	data, err := reader.Peek(size)
	if err == nil {
		_, err = reader.Discard(size)
	}
	return data, err
}
