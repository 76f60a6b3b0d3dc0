//go:build integration && linux

package helm

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"
)

// certificateSpec is the part of cert-manager's Certificate that the charts use.
type certificateSpec struct {
	SecretName, CommonName, Duration string
	IsCA                             bool
	URIs, DNSNames, Usages           []string
	IssuerRef                        struct{ Name string }
}

type secret struct{ Data map[string][]byte }

func (c *testCluster) getSecret(namespace, name string) (result secret, err error) {
	err = c.callAPI(http.MethodGet, "/api/v1/namespaces/"+namespace+"/secrets/"+name, nil, &result)
	return result, err
}

// startIssuer stands in for cert-manager. The returned function starts the renewal of all certificates except the CAs'.
func (c *testCluster) startIssuer() (renewCertificates func()) {
	var issuedAuthorities, issuedLeaves sync.Map
	c.startLoop(pollInterval, func() error {
		var list struct {
			Items []struct {
				Metadata objectMetadata
				Spec     certificateSpec
			}
		}
		if err := c.callAPI(http.MethodGet, "/apis/cert-manager.io/v1/certificates", nil, &list); err != nil {
			return err
		}
		for _, certificate := range list.Items {
			issued := &issuedLeaves
			if certificate.Spec.IsCA {
				issued = &issuedAuthorities
			}
			if _, found := issued.Load(certificate.Metadata.UID); found {
				continue
			}
			if err := c.issueSecret(certificate.Metadata.Namespace, certificate.Spec); err == nil {
				issued.Store(certificate.Metadata.UID, nil)
			} else if !errors.Is(err, errNotFound) {
				return err
			}
		}
		return nil
	})
	return issuedLeaves.Clear
}

func (c *testCluster) issueSecret(namespace string, spec certificateSpec) error {
	var issuer struct {
		Spec struct{ CA struct{ SecretName string } }
	}
	err := c.callAPI(http.MethodGet, "/apis/cert-manager.io/v1/namespaces/"+namespace+"/issuers/"+spec.IssuerRef.Name, nil, &issuer)
	var authority secret
	if issuer.Spec.CA.SecretName != "" {
		authority, err = c.getSecret(namespace, issuer.Spec.CA.SecretName)
	}
	if err != nil {
		return err
	}
	data, err := spec.signCertificate(authority)
	if err != nil {
		return err
	}
	path, body := "/api/v1/namespaces/"+namespace+"/secrets", object{"metadata": object{"name": spec.SecretName}, "data": data}
	if err := c.callAPI(http.MethodPut, path+"/"+spec.SecretName, body, nil); !errors.Is(err, errNotFound) {
		return err
	}
	return c.callAPI(http.MethodPost, path, body, nil)
}

// signCertificate returns the data of a Secret. The certificate is self-signed if authority is empty.
func (s certificateSpec) signCertificate(authority secret) (map[string][]byte, error) {
	template, templateErr := s.buildTemplate()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err := errors.Join(templateErr, err); err != nil {
		return nil, err
	}
	signer := tls.Certificate{Leaf: template, PrivateKey: key}
	if authority.Data != nil {
		if signer, err = tls.X509KeyPair(authority.Data["tls.crt"], authority.Data["tls.key"]); err != nil {
			return nil, err
		}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	encodedKey, keyErr := x509.MarshalECPrivateKey(key)
	data := map[string][]byte{
		"tls.crt": pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}),
		"tls.key": pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: encodedKey}),
		"ca.crt":  authority.Data["tls.crt"],
	}
	if authority.Data == nil {
		data["ca.crt"] = data["tls.crt"]
	}
	return data, errors.Join(err, keyErr)
}

func (s certificateSpec) buildTemplate() (*x509.Certificate, error) {
	duration, err := time.ParseDuration(s.Duration)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: s.CommonName}, DNSNames: s.DNSNames, NotBefore: time.Now(), NotAfter: time.Now().Add(duration),
		IsCA: s.IsCA, BasicConstraintsValid: true,
	}
	if s.IsCA {
		template.KeyUsage = x509.KeyUsageCertSign
	}
	for _, text := range s.URIs {
		uri, err := url.Parse(text)
		if err != nil {
			return nil, err
		}
		template.URIs = append(template.URIs, uri)
	}
	for _, usage := range s.Usages {
		switch usage {
		case "digital signature":
			template.KeyUsage |= x509.KeyUsageDigitalSignature
		case "client auth":
			template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
		case "server auth":
			template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		default:
			return nil, fmt.Errorf("usage=%q is unknown", usage)
		}
	}
	return template, nil
}
