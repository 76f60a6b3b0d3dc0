package cli

import "github.com/tessaly/registry/internal/cli/importfile"

type documentFields = importfile.DocumentFields

var encodeDocument = importfile.EncodeDocument
