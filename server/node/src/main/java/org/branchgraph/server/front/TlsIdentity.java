package org.branchgraph.server.front;

import io.grpc.util.AdvancedTlsX509KeyManager;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;

/** The certificate and key with which a node proves itself to clients. Each handshake asks anew. */
public final class TlsIdentity {
  private final AdvancedTlsX509KeyManager keys = new AdvancedTlsX509KeyManager();

  public void use(X509Certificate certificate, PrivateKey key) {
    keys.updateIdentityCredentials(new X509Certificate[] {certificate}, key);
  }

  public KeyManager keys() {
    return keys;
  }

  SslContext serverContext() throws IOException {
    return SslContextBuilder.forServer(keys).build();
  }

  SslContext sessionContext() throws IOException {
    return SslContextBuilder.forServer(keys)
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        .build();
  }
}
