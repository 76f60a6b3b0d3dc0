package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

// The parts of messages of PostgreSQL's protocol 3.0, in which a string ends with a zero byte.
const (
	startupBody = "\x00\x03\x00\x00user\x00postgres\x00\x00"
	// parseBody prepares the statement "c", and leaves its parameter's type to the server.
	parseBody = "c\x00SELECT value FROM tokens WHERE id = $1\x00\x00\x00"
	// bindPrefix binds one binary parameter of "c" to the unnamed portal.
	bindPrefix = "\x00c\x00\x00\x01\x00\x01\x00\x01"
	// bindSuffix asks for a binary result.
	bindSuffix = "\x00\x01\x00\x01"
	// executeBody runs the unnamed portal without a row limit.
	executeBody = "\x00\x00\x00\x00\x00"
	// rowPrefixBytes is the column count and the first column's length.
	rowPrefixBytes = 6
)

// postgresSession runs one prepared statement per check. A batch is a pipeline with one Sync, and so one transaction.
type postgresSession struct {
	reader      *bufio.Reader
	answerCount uint64
}

// dialPostgres needs PostgreSQL 17 or later, which accepts a TLS handshake without negotiation, and trust authentication.
func dialPostgres(ctx context.Context, options loadgen.UnaryOptions) (net.Conn, loadgen.Session, error) {
	socket, err := options.DialTLS(ctx, "postgresql")
	if err != nil {
		return nil, nil, err
	}
	session := &postgresSession{reader: bufio.NewReader(socket)}
	// The startup message is the only one without a type.
	_, err = socket.Write(appendMessage(appendMessage(appendMessage(nil, 0, startupBody)[1:], 'P', parseBody), 'S', ""))
	for readyCount := 0; readyCount < 2 && err == nil; {
		var messageType byte
		if messageType, _, err = session.readMessage(); messageType == 'Z' {
			readyCount++
		}
	}
	if err != nil {
		return nil, nil, errors.Join(err, socket.Close())
	}
	return socket, session, nil
}

func appendMessage[Body string | []byte](buffer []byte, messageType byte, body Body) []byte {
	return append(binary.BigEndian.AppendUint32(append(buffer, messageType), uint32(4+len(body))), body...)
}

func (s *postgresSession) AppendRequests(buffer []byte, checks []*loadgen.Check) ([]byte, error) {
	body := make([]byte, 0, 64)
	for _, check := range checks {
		id, err := token.Parse(check.Token)
		if err != nil {
			return buffer, err
		}
		body = append(append(binary.BigEndian.AppendUint32(append(body[:0], bindPrefix...), uint32(len(id))), id[:]...), bindSuffix...)
		buffer = appendMessage(appendMessage(buffer, 'B', body), 'E', executeBody)
	}
	return appendMessage(buffer, 'S', ""), nil
}

func (s *postgresSession) ReadAnswer() (requestIndex uint64, answer loadgen.Answer, err error) {
	for answer = parseRow(nil); ; {
		switch messageType, body, err := s.readMessage(); {
		case err != nil:
			return 0, answer, err
		case messageType == 'D':
			answer = parseRow(body[rowPrefixBytes:])
		case messageType == 'C':
			s.answerCount++
			return s.answerCount - 1, answer, nil
		}
	}
}

func (s *postgresSession) readMessage() (messageType byte, body []byte, err error) {
	header, err := readBytes(s.reader, 5)
	if err != nil {
		return 0, nil, err
	}
	messageType = header[0]
	if body, err = readBytes(s.reader, int(binary.BigEndian.Uint32(header[1:]))-4); err == nil && messageType == 'E' {
		err = fmt.Errorf("error_response=%q", body)
	}
	return messageType, body, err
}
