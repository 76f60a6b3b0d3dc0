package tessalyv1

// CheckOnlyMetadataKey is a gRPC metadata key. With any value, a check is denied if the caller's credential can do
// more than check.
const CheckOnlyMetadataKey = "tessaly-check-only"
