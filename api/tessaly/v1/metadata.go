// Package tessalyv1 is the registry's public gRPC API.
package tessalyv1

// SendTimeMetadataKey is the gRPC metadata key for the caller's wall clock at the start of a call, in decimal
// Unix nanoseconds. It is to the call's admin token what CheckRequest.send_time_unix_nanos is to a checked one.
const SendTimeMetadataKey = "tessaly-send-time-unix-nanos"

// BootIDMetadataKey is the gRPC metadata key, and the HTTP header, for the content of the caller's
// /proc/sys/kernel/random/boot_id. A send time counts only with a boot ID that differs from the gateway's.
const BootIDMetadataKey = "tessaly-boot-id"

// AttemptTimeMetadataKey is the gRPC metadata key, and the HTTP header, that gives a unary write what
// WriteCall.attempt_time_unix_nanos gives a streamed one. Its value is decimal.
const AttemptTimeMetadataKey = "tessaly-attempt-time-unix-nanos"

// RequestIDMetadataKey is the gRPC metadata key, and the HTTP header, that gives a change of the cluster's membership what
// request_id gives a write.
const RequestIDMetadataKey = "tessaly-request-id"

// PreferenceHealthService is a service name of the gRPC health check. It is NOT_SERVING while the gateway is slow or has lost
// contact with the stores, so that a caller who has a choice should use another.
const PreferenceHealthService = "tessaly.v1.Preferred"
