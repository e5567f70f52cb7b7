package org.branchgraph.server.front;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;

/** The PEM files with which a node proves itself to clients. */
public record TlsIdentity(Path certificate, Path key) {
  SslContext serverContext() throws IOException {
    return SslContextBuilder.forServer(certificate.toFile(), key.toFile()).build();
  }

  SslContext sessionContext() throws IOException {
    return SslContextBuilder.forServer(certificate.toFile(), key.toFile())
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        .build();
  }
}
