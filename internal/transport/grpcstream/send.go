package grpcstream

import (
	"encoding/binary"

	"golang.org/x/net/http2"

	"github.com/tessaly/registry/internal/transport/codec"
)

// IsWritable reports whether flow control has let every message pass. Send queues without a limit, so a
// caller with more to send waits for Options.OnWritable.
func (s *Stream) IsWritable() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unsent.Len() == 0
}

// Send encodes a protobuf message and writes as much of it as it can. Receive reports a failure.
func (s *Stream) Send(message any) {
	s.writeFrames(func() error {
		encoded, err := codec.AppendMessage(append(s.unsent.AvailableBuffer(), make([]byte, messagePrefixBytes)...), message)
		if err == nil {
			binary.BigEndian.PutUint32(encoded[1:], uint32(len(encoded)-messagePrefixBytes))
			s.unsent.Write(encoded)
		}
		return err
	})
}

// writeFrames runs write under the mutex, and then writes its frames and the data that the windows admit. It
// reports whether the stream has become writable.
func (s *Stream) writeFrames(write func() error) (hasBecomeWritable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasBlocked := s.unsent.Len() > 0
	err := write()
	for err == nil {
		size := min(s.unsent.Len(), s.connectionWindow, s.streamWindow, maxFrameBytes)
		if size <= 0 {
			break
		}
		s.connectionWindow, s.streamWindow = s.connectionWindow-size, s.streamWindow-size
		err = s.writer.WriteData(streamID, false, s.unsent.Next(size))
	}
	if err != nil {
		s.fail(err)
	} else if s.output.Len() > 0 {
		// The receiver reports a broken connection, after any status or TLS alert that explains it.
		_, _ = s.secure.Write(s.output.Bytes())
	}
	s.output.Reset()
	return wasBlocked && s.unsent.Len() == 0
}

// applySettings requires s.mutex.
func (s *Stream) applySettings(frame *http2.SettingsFrame) error {
	if value, isSet := frame.Value(http2.SettingInitialWindowSize); isSet {
		s.streamWindow, s.streamWindowSetting = s.streamWindow+int(value)-s.streamWindowSetting, int(value)
	}
	return s.writer.WriteSettingsAck()
}

// extendWindow requires s.mutex.
func (s *Stream) extendWindow(frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == streamID {
		s.streamWindow += int(frame.Increment)
	} else {
		s.connectionWindow += int(frame.Increment)
	}
	return nil
}
