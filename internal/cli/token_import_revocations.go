package cli

import (
	"context"
	"io"
	"os"

	"github.com/tessaly/registry/internal/cli/importfile"
	"github.com/tessaly/registry/internal/core/token"
)

// revocationLines maps each secret that the input revokes to a line that does so. The other records of such a secret are sent as
// revocations too, so no order of the batches and no failure can import it.
type revocationLines map[token.Digest]uint32

func (r revocationLines) addLine(line *importfile.TokenLine) {
	if line.IsRevoked && line.Err == nil {
		r[parseLineDigest(line)] = uint32(line.Number)
	}
}

// findLine returns the number of another line that revokes the secret of an unrevoked record, or zero.
func (r revocationLines) findLine(line *importfile.TokenLine) uint32 {
	if len(r) == 0 || line.IsRevoked || line.Err != nil {
		return 0
	}
	return r[parseLineDigest(line)]
}

// scanFile adds the revocations of input if that is a regular file, and keeps its offset. A pipe can be read only once.
func (r revocationLines) scanFile(ctx context.Context, input io.Reader) error {
	file, isFile := input.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	offset, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	for line := range importfile.ReadTokenLines(io.NewSectionReader(file, offset, info.Size()-offset)) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		r.addLine(&line)
	}
	return nil
}
