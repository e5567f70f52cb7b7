package org.branchgraph.server.front;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/** The PEM files with which a node proves itself to clients. */
public record TlsIdentity(Path certificate, Path key) {
  SSLContext jdkContext() throws IOException {
    var builder = SslContextBuilder.forServer(certificate.toFile(), key.toFile());
    return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
  }
}
