package exptrace
import ("os";"time";"sync/atomic";"fmt";"strings";"unsafe";"golang.org/x/sys/unix")
var H [4][4][2000]atomic.Int64
var V atomic.Int32
func Record(k int,d time.Duration){ H[V.Load()][k][min(max(d/10000,0),1999)].Add(1) }
func pc(h *[2000]atomic.Int64,q float64) float64{ var n int64; for i:=range h{n+=h[i].Load()}; r:=float64(n)*q; for i:=range h{ if r-=float64(h[i].Load()); r<=0 {return float64(i+1)/100}}; return 0}
func init(){ f:=os.Getenv("EXPF"); if f==""||len(os.Args)<2||os.Args[1]!="bench"{return}; V.Store(3)
 go func(){ for { time.Sleep(10*time.Millisecond); b,_:=os.ReadFile(f); if len(b)==1&&b[0]=='e'{ var s strings.Builder
  for v:=range 3{ for k,n:=range []string{"hold","send","read","deliver"}{ fmt.Fprint(&s,n," ",pc(&H[v][k],.5),"/",pc(&H[v][k],.99)," ")}; s.WriteString("\n")}; os.WriteFile(f+".out",[]byte(s.String()),0o600); return } else if len(b)==1 {V.Store(int32(b[0]-'0'))}}}()}
func Read(descriptor int, buffer []byte) (int, error) {
	var control struct {header unix.Cmsghdr; timestamp unix.Timespec}
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	count, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), 0)
	if errno != 0 { return 0, errno }
	if control.header.Type == unix.SCM_TIMESTAMPNS { Record(2,time.Duration(time.Now().UnixNano() - control.timestamp.Nano())) }
	return int(count), nil
}
