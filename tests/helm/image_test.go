//go:build integration && linux

package helm

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

type containerImage struct {
	layerFile string
	Config    struct {
		User            string
		Entrypoint, Env []string
	}
}

// buildImage returns the digest of the image of sourceDirectory, and a directory with image.tar and its content.
func buildImage(t *testing.T, sourceDirectory string) (digest, outputDirectory string) {
	outputDirectory = t.TempDir()
	archive := filepath.Join(outputDirectory, "image.tar")
	digest = runProgram(t.Context(), t, "make", "--silent", "--no-print-directory", "-C", sourceDirectory, "image",
		"RELEASE_DIRECTORY="+outputDirectory, "IMAGE_ARCHITECTURE="+runtime.GOARCH)
	runProgram(t.Context(), t, "tar", "-xf", archive, "-C", outputDirectory)
	return digest, outputDirectory
}

func loadImage(t *testing.T, directory string) (image containerImage) {
	decodeFile := func(name string, value any) {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(content, value))
	}
	var manifests []struct {
		Config string
		Layers []string
	}
	decodeFile("manifest.json", &manifests)
	require.Len(t, manifests, 1)
	require.Len(t, manifests[0].Layers, 1)
	decodeFile(manifests[0].Config, &image)
	image.layerFile = filepath.Join(directory, manifests[0].Layers[0])
	return image
}

// TestImageIsReproducible builds from two copies of the source, which differ in their paths and modification times.
func TestImageIsReproducible(t *testing.T) {
	buildCopy := func() (digest, outputDirectory string) {
		directory := t.TempDir()
		runProgram(t.Context(), t, "env", "-C", repositoryDirectory,
			"cp", "-R", "Makefile", "go.mod", "go.sum", "api", "client", "cmd", "internal", "tools", directory)
		return buildImage(t, directory)
	}
	expected, firstDirectory := buildCopy()
	actual, secondDirectory := buildCopy()
	require.Regexp(t, `^sha256:[0-9a-f]{64}\n$`, expected)
	require.Equal(t, expected, actual)
	runProgram(t.Context(), t, "cmp", filepath.Join(firstDirectory, "image.tar"), filepath.Join(secondDirectory, "image.tar"))
	require.Equal(t, "65532:65532", loadImage(t, firstDirectory).Config.User)
}

func TestImageTrustsPublicCAs(t *testing.T) {
	_, directory := buildImage(t, repositoryDirectory)
	encoded := runProgram(t.Context(), t, "tar", "-xzOf", loadImage(t, directory).layerFile, "etc/ssl/certs/ca-certificates.crt")
	var names []string
	for block, rest := pem.Decode([]byte(encoded)); block != nil; block, rest = pem.Decode(rest) {
		root, err := x509.ParseCertificate(block.Bytes)
		require.NoError(t, err)
		names = append(names, root.Subject.CommonName)
	}
	require.Subset(t, names, []string{"ISRG Root X1", "Amazon Root CA 1", "GTS Root R1", "DigiCert Global Root G2"})
}
