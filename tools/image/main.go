// Command image packs static executables and the public CAs into a container image without a base image, and prints its digest.
// The digest depends only on the executables' names and contents, the architecture and the versions of Go and of this module.
package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// imageUser is numeric, so that a kubelet can verify runAsNonRoot.
const imageUser = "65532:65532"

func main() {
	architecture := flag.String("architecture", "amd64", "GOARCH of the executables")
	tag := flag.String("tag", "tessaly:latest", "name of the image in the archive")
	outputFile := flag.String("output", "image.tar", "archive to write, in the format of `docker save`")
	flag.Parse()
	if err := writeImage(*outputFile, *tag, *architecture, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func writeImage(outputFile, tag, architecture string, executables []string) error {
	if len(executables) == 0 {
		return errors.New("expected executables as arguments, of which the first is the entry point")
	}
	reference, err := name.NewTag(tag)
	if err != nil {
		return err
	}
	layer, err := buildLayer(executables)
	if err != nil {
		return err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: architecture, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{User: imageUser, Entrypoint: []string{"/bin/" + filepath.Base(executables[0])}, Env: []string{"PATH=/bin"}},
	})
	if err != nil {
		return err
	}
	if image, err = mutate.AppendLayers(image, layer); err != nil {
		return err
	}
	digest, err := image.Digest()
	if err != nil {
		return err
	}
	if err := tarball.WriteToFile(outputFile, reference, image); err != nil {
		return err
	}
	_, err = fmt.Println(digest)
	return err
}

// encodePublicRoots omits the roots with a constraint, such as a date of distrust, which PEM cannot express.
func encodePublicRoots() (encoded []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return encoded
}

func addFile(writer *tar.Writer, path string, mode int64, content []byte) error {
	if err := writer.WriteHeader(&tar.Header{Name: path, Mode: mode, Size: int64(len(content))}); err != nil {
		return err
	}
	_, err := writer.Write(content)
	return err
}

// buildLayer puts the executables into /bin and the public CAs into /etc/ssl/certs, owned by root and without timestamps.
func buildLayer(executables []string) (v1.Layer, error) {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for _, directory := range []string{"bin/", "etc/", "etc/ssl/", "etc/ssl/certs/"} {
		if err := writer.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: directory, Mode: 0o755}); err != nil {
			return nil, err
		}
	}
	if err := addFile(writer, "etc/ssl/certs/ca-certificates.crt", 0o644, encodePublicRoots()); err != nil {
		return nil, err
	}
	for _, path := range executables {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if err := addFile(writer, "bin/"+filepath.Base(path), 0o755, content); err != nil {
			return nil, err
		}
	}
	if err := writer.Close(); err != nil {
		return nil, err
	}
	return tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive.Bytes())), nil })
}
