package devcluster

import (
	"context"
	"errors"
)

const maxShardCount = 1024

var errNoServer = errors.New("this binary has no serve command")

func (c *Cluster) createCredentials(*Manifest) error { return errNoServer }

func (c *Cluster) writeConfigFiles(*Manifest, *Options, dialAddresses) error { return errNoServer }

func (c *Cluster) bootstrap(context.Context) error { return errNoServer }
