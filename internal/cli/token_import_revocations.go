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
type revocationLines map[token.Digest]revocationLine

// revocationLine is bad if its record has an error. That revokes nothing, and the secret's other records fail too.
type revocationLine struct {
	number uint32
	isBad  bool
}

func (r revocationLines) addLine(line *importfile.TokenLine) {
	if !line.IsRevoked {
		return
	}
	if digest, err := token.ParseSHA256(line.Token.SHA256); err == nil && (line.Err == nil || r[digest].number == 0) {
		r[digest] = revocationLine{number: uint32(line.Number), isBad: line.Err != nil}
	}
}

// findLine returns another line that revokes the secret of an unrevoked record, or the zero value.
func (r revocationLines) findLine(line *importfile.TokenLine) revocationLine {
	if len(r) == 0 || line.IsRevoked || line.Err != nil {
		return revocationLine{}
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
