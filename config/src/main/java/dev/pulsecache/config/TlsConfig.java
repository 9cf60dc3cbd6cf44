package dev.pulsecache.config;

import java.nio.file.Path;

/** The PEM files for mutual TLS. */
public record TlsConfig(Path certificateFile, Path privateKeyFile, Path trustedCertificatesFile) {}
