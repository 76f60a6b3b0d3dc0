package transport

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/pki"
)

const (
	// linkMethod is the direct stream of a shared link. The server sends its Multiplexer's ID. Each message of the client is
	// a sequence of records: inbox_id[8] own_count[8] payload_size[4] payload, little-endian. own_count is the number of
	// messages that the record's stream has sent on its own connection.
	//
	// A record for greetingInboxID has the client's Multiplexer ID in place of own_count, and lets the server send records too.
	// Earlier releases drop it, like any record for an unknown inbox.
	linkMethod       = "/" + nodeServicePrefix + "SharedLink/Deliver"
	recordHeaderSize = 20
	greetingInboxID  = 0
	// maxGreetingWait is how long the process with the higher ID waits for its peer's connection before it opens one.
	maxGreetingWait = 100 * time.Millisecond
	// An offer is the payload of a probe, which nodes without shared links skip: version[1] multiplexer_id[8] inbox_id[8].
	offerVersion = 1
	offerSize    = 17

	// maxLinkFrameBytes is below half of a socket's backlog limit, so that a frame's write never waits.
	maxLinkFrameBytes = 96 << 10
	// A link takes records above smallRecordBytes only up to linkBudgetBytes per linkBudgetInterval, so that a heartbeat never
	// queues behind bulk data.
	smallRecordBytes   = 1 << 10
	linkBudgetBytes    = 128 << 10
	linkBudgetInterval = 4 * time.Millisecond
)

// linkKey identifies a peer's process.
type linkKey struct {
	name          string
	multiplexerID uint64
}

// linkOffer is a receiver's request to send a stream's messages to its inbox.
type linkOffer struct {
	key     linkKey
	inboxID uint64
	// isLocal is set if the receiver is in this process, and so needs no link.
	isLocal bool
}

// outboundLink is the sending end of a shared link. It is opened once, and its end fails the streams that have used it.
type outboundLink struct {
	multiplexer *Multiplexer
	key         linkKey
	ctx         context.Context
	cancel      context.CancelCauseFunc
	// isOpen is set after stream.
	isOpen atomic.Bool
	stream *directStream
	// isBacklogged is set if the kernel did not accept the whole of the last frame.
	isBacklogged atomic.Bool
	// greeted has a value if the peer's connection may have been added to Multiplexer.inboundLinks.
	greeted chan struct{}
	// writeMutex is held from taking frame until it is written.
	writeMutex sync.Mutex

	// Multiplexer.mutex guards the remaining fields. frame is nil while it would have no record.
	frame *[]byte
	// deadline is zero unless the link is staged. isDue is set if only a cork holds the frame back.
	deadline time.Time
	isDue    bool
	// budgetBytes remain until budgetDeadline.
	budgetBytes    int
	budgetDeadline time.Time
}

// getLink returns the link to a process, and starts to open it if there is none.
func (m *Multiplexer) getLink(key linkKey) *outboundLink {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.outboundLinks[key] == nil {
		link := &outboundLink{multiplexer: m, key: key, greeted: make(chan struct{}, 1)}
		link.ctx, link.cancel = context.WithCancelCause(m.pool.ctx)
		m.outboundLinks[key] = link
		go link.run()
	}
	return m.outboundLinks[key]
}

func (l *outboundLink) run() {
	m := l.multiplexer
	err := l.runStream()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.outboundLinks, l.key)
	l.cancel(err)
}

// runStream prefers the connection that the peer has opened. TCP then acknowledges a frame with the next one in the other
// direction, and not with a packet of its own.
func (l *outboundLink) runStream() error {
	if accepted := l.waitForGreeting(); accepted != nil {
		l.open(accepted.stream)
		select {
		case <-accepted.ctx.Done():
			return context.Cause(accepted.ctx)
		case <-l.ctx.Done():
			return context.Cause(l.ctx)
		}
	}
	connection, err := l.multiplexer.pool.DialNode(l.key.name, LaneControl)
	if err != nil {
		return err
	}
	opened, err := connection.NewStream(l.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, linkMethod, DirectStream)
	if err != nil {
		return err
	}
	stream := opened.(directClientStream).directStream
	var payload []byte
	kind, err := stream.readFrame(&payload)
	if err != nil || kind != frameMessage || len(payload) != 8 || binary.LittleEndian.Uint64(payload) != l.key.multiplexerID {
		return cmp.Or(err, errors.New("the peer has refused the link"))
	}
	if err := stream.sendFrame(frameMessage, encodeRecord(make([]byte, frameHeaderSize), greetingInboxID, l.multiplexer.id, nil)); err != nil {
		return err
	}
	l.open(stream)
	return l.multiplexer.readLink(l.ctx, stream)
}

func (l *outboundLink) open(stream *directStream) {
	l.stream = stream
	l.isOpen.Store(true)
}

// waitForGreeting returns nil if this process is to open the connection. If both do, each sends on its own.
func (l *outboundLink) waitForGreeting() *inboundLink {
	m := l.multiplexer
	accepted := m.findGreetedLink(l.key)
	if accepted != nil || m.id < l.key.multiplexerID {
		return accepted
	}
	select {
	case <-l.greeted:
	case <-time.After(maxGreetingWait):
	case <-l.ctx.Done():
	}
	return m.findGreetedLink(l.key)
}

// hasSpace requires Multiplexer.mutex. It charges the budget if it returns true.
func (l *outboundLink) hasSpace(size int, now time.Time) bool {
	if !l.isOpen.Load() || l.ctx.Err() != nil || l.isBacklogged.Load() && !l.stream.socket.IsDrained() {
		return false
	}
	if size > maxLinkFrameBytes || l.frame != nil && len(*l.frame)+size > maxLinkFrameBytes {
		return false
	}
	if !now.Before(l.budgetDeadline) {
		l.budgetBytes, l.budgetDeadline = linkBudgetBytes, now.Add(linkBudgetInterval)
	}
	if size > smallRecordBytes && size > l.budgetBytes {
		return false
	}
	l.budgetBytes -= size
	return true
}

// appendRecord requires Multiplexer.mutex.
func (l *outboundLink) appendRecord(inboxID, ownCount uint64, payload []byte) {
	if l.frame == nil {
		l.frame = frameBuffers.Get().(*[]byte)
		*l.frame = append((*l.frame)[:0], make([]byte, frameHeaderSize)...)
	}
	*l.frame = encodeRecord(*l.frame, inboxID, ownCount, payload)
}

func encodeRecord(frame []byte, inboxID, ownCount uint64, payload []byte) []byte {
	frame = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(frame, inboxID), ownCount)
	return append(binary.LittleEndian.AppendUint32(frame, uint32(len(payload))), payload...)
}

// writeFrame sends the records that are staged. It never waits for the peer.
func (l *outboundLink) writeFrame() {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.multiplexer.mutex.Lock()
	frame := l.frame
	l.frame = nil
	l.multiplexer.mutex.Unlock()
	if frame != nil {
		_ = l.stream.sendFrame(frameMessage, *frame) // An error ends the link.
		l.isBacklogged.Store(!l.stream.socket.IsDrained())
		frameBuffers.Put(frame)
	}
}

// sharedSender is a direct stream's use of an outboundLink.
type sharedSender struct {
	// multiplexer is nil if the stream shares nothing. It is set with peerName before the stream's first message.
	multiplexer *Multiplexer
	peerName    string
	offer       atomic.Pointer[linkOffer]
	// link is nil without an offer, and after a link has failed to open.
	link atomic.Pointer[outboundLink]
	// nextDelay is set by DelayNextSend.
	nextDelay atomic.Int64

	// Multiplexer.mutex guards the counts of the messages sent each way, and the last sharedCount that the peer was told.
	// Until there is an offer, offerMutex does, so that a stream which never gets one shares no lock with the others.
	offerMutex                            sync.Mutex
	ownCount, sharedCount, announcedCount uint64
}

// enableSharing is called for a peer whose identity is verified. Only node certificates have links.
func (s *directStream) enableSharing(multiplexer *Multiplexer, peer pki.Identity) {
	if multiplexer != nil && multiplexer.isServing.Load() && peer.Role == pki.RoleNode && multiplexer.pool.credentials.Identity().Role == pki.RoleNode {
		s.shared.multiplexer, s.shared.peerName = multiplexer, peer.Name
	}
}

// acceptOffer ignores an ordinary probe, and a version that it does not know.
func (s *directStream) acceptOffer(payload []byte) {
	m := s.shared.multiplexer
	if len(payload) != offerSize || payload[0] != offerVersion || m == nil {
		return
	}
	offer := &linkOffer{key: linkKey{s.shared.peerName, binary.LittleEndian.Uint64(payload[1:])}, inboxID: binary.LittleEndian.Uint64(payload[9:])}
	offer.isLocal = offer.key == linkKey{m.pool.credentials.Identity().Name, m.id}
	s.shared.offerMutex.Lock()
	s.shared.offer.CompareAndSwap(nil, offer)
	s.shared.offerMutex.Unlock()
	s.attachLink()
}

// attachLink is repeated for as long as the link fails to open. Meanwhile the stream uses its own connection.
func (s *directStream) attachLink() {
	offer := s.shared.offer.Load()
	if offer == nil || offer.isLocal || s.shared.link.Load() != nil {
		return
	}
	link := s.shared.multiplexer.getLink(offer.key)
	if !s.shared.link.CompareAndSwap(nil, link) {
		return
	}
	go func() {
		select {
		case <-s.ctx.Done():
		case <-link.ctx.Done():
			if link.isOpen.Load() {
				_ = s.fail(fmt.Errorf("shared link: %s", context.Cause(link.ctx).Error()))
			} else {
				s.shared.link.Store(nil)
			}
		}
	}()
}

// trySendShared reports whether the stream's link has taken the message.
func (s *directStream) trySendShared(payload []byte, maxDelay time.Duration) bool {
	offer, link := s.shared.offer.Load(), s.shared.link.Load()
	switch {
	case offer == nil || s.ctx.Err() != nil || len(payload) > maxLinkFrameBytes:
		return false
	case !s.socket.IsDrained():
		// The receiver would have to queue a record that follows a backlog of the stream's own connection.
		return false
	case offer.isLocal:
		return s.trySendLocally(offer.inboxID, payload)
	case link == nil:
		return false
	}
	m := link.multiplexer
	m.mutex.Lock()
	now := time.Now()
	if !link.hasSpace(recordHeaderSize+len(payload), now) {
		m.mutex.Unlock()
		return false
	}
	link.appendRecord(offer.inboxID, s.shared.ownCount, payload)
	s.shared.sharedCount++
	m.scheduleAndUnlock(link, now, maxDelay)
	return true
}

// trySendLocally leaves a receiver that is behind to the flow control of the stream's own connection.
func (s *directStream) trySendLocally(inboxID uint64, payload []byte) bool {
	m := s.shared.multiplexer
	target := m.findInbox(inboxID, s.shared.peerName)
	if target == nil || target.getQueuedBytes() > maxLinkFrameBytes {
		return false
	}
	payload = bytes.Clone(payload)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s.shared.sharedCount++
	if target.addRecord(record{ownCount: s.shared.ownCount, payload: payload}) {
		// It takes no cork until it runs, so that no peer waits for it.
		m.queueTask(task{postTime: time.Now(), run: func() {
			defer m.Cork().Release()
			target.deliverRecords()
		}})
	}
	return true
}

// orderOwnFrame requires s.sendMutex. It makes the next frame of the stream's own connection follow its earlier records.
func (s *directStream) orderOwnFrame() error {
	m := s.shared.multiplexer
	if m == nil || s.shared.tryCountBeforeOffer() {
		return nil
	}
	m.mutex.Lock()
	s.shared.ownCount++
	sharedCount := s.shared.sharedCount
	if sharedCount == s.shared.announcedCount {
		m.mutex.Unlock()
		return nil
	}
	s.shared.announcedCount = sharedCount
	m.flushLinkAndUnlock(s.shared.link.Load())
	return s.writeFrame(frameSharedCount, binary.LittleEndian.AppendUint64(make([]byte, frameHeaderSize, frameHeaderSize+8), sharedCount))
}

// tryCountBeforeOffer counts a message of the stream's own connection, unless the stream has an offer.
func (s *sharedSender) tryCountBeforeOffer() bool {
	s.offerMutex.Lock()
	defer s.offerMutex.Unlock()
	if s.offer.Load() != nil {
		return false
	}
	s.ownCount++
	return true
}

// DelayNextSend lets the stream's next message wait up to maxDelay for a frame that its shared link sends anyway. It
// has no effect on a stream without one.
func DelayNextSend(streamContext context.Context, maxDelay time.Duration) {
	if stream := findDirectStream(streamContext); stream != nil {
		stream.shared.nextDelay.Store(int64(maxDelay))
	}
}

// TrySend reports whether the stream's shared link has taken message, which then leaves within maxDelay. It never
// waits for the peer, and may be called concurrently with the stream's Send.
func TrySend(streamContext context.Context, message any, maxDelay time.Duration) bool {
	stream := findDirectStream(streamContext)
	if stream == nil || stream.shared.offer.Load() == nil || streamContext.Err() != nil {
		return false
	}
	buffer := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(buffer)
	return encodeFrame(buffer, message) == nil && stream.trySendShared((*buffer)[frameHeaderSize:], maxDelay)
}
