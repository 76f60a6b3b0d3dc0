package logentry

// LineageKinds are the singleton rows that show whether a state continues an earlier position that no hash chain connects
// it with. They are in key order.
var LineageKinds = []Kind{KindRecovery, KindOrigin, KindDiscontinuities}
