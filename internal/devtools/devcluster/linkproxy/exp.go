package linkproxy
import ("os";"strconv";"sync/atomic")
var isSpinning atomic.Bool
var loopLimit, _ = strconv.Atoi(os.Getenv("PL"))
