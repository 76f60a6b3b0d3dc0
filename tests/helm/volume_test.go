//go:build integration && linux

package helm

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
)

type volumeSpec struct {
	Name                  string
	EmptyDir              *struct{ Medium string }
	PersistentVolumeClaim *struct{ ClaimName string }
	Projected             *struct{ Sources []projectionSource }
}

type projectionSource struct{ ConfigMap, Secret *projection }

type projection struct {
	Name  string
	Items []struct{ Key, Path string }
}

// projectedVolume is a directory that follows ConfigMaps and Secrets.
type projectedVolume struct {
	namespace, directory string
	sources              []projectionSource
	files                map[string]string
}

// readSource returns the content of a source's files by their paths.
func (c *testCluster) readSource(namespace string, source projectionSource) (files map[string]string, err error) {
	content, selection := struct{ Data map[string]string }{Data: map[string]string{}}, source.ConfigMap
	if selection != nil {
		err = c.callAPI(http.MethodGet, "/api/v1/namespaces/"+namespace+"/configmaps/"+selection.Name, nil, &content)
	} else {
		var encoded secret
		selection = source.Secret
		encoded, err = c.getSecret(namespace, selection.Name)
		for key, value := range encoded.Data {
			content.Data[key] = string(value)
		}
	}
	if err != nil || selection.Items == nil {
		return content.Data, err
	}
	files = map[string]string{}
	for _, item := range selection.Items {
		var found bool
		if files[item.Path], found = content.Data[item.Key]; !found {
			return nil, fmt.Errorf("%s lacks key=%s", selection.Name, item.Key)
		}
	}
	return files, nil
}

// updateVolume replaces all files at once through the symbolic link ..data, as a kubelet does.
func (c *testCluster) updateVolume(volume *projectedVolume) error {
	files := map[string]string{}
	for _, source := range volume.sources {
		sourceFiles, err := c.readSource(volume.namespace, source)
		if err != nil {
			return err
		}
		maps.Copy(files, sourceFiles)
	}
	if maps.Equal(files, volume.files) {
		return nil
	}
	volume.files = files
	version, err := os.MkdirTemp(volume.directory, "..version")
	if err != nil {
		return err
	}
	for path, content := range files {
		if err := os.MkdirAll(filepath.Dir(filepath.Join(version, path)), 0o700); err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(version, path), []byte(content), 0o400); err != nil {
			return err
		}
		name, _, _ := strings.Cut(path, "/")
		if err := os.Symlink("..data/"+name, filepath.Join(volume.directory, name)); err != nil && !os.IsExist(err) {
			return err
		}
	}
	if err := os.Symlink(filepath.Base(version), version+".link"); err != nil {
		return err
	}
	return os.Rename(version+".link", filepath.Join(volume.directory, "..data"))
}
