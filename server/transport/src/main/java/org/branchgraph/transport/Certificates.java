package org.branchgraph.transport;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.branchgraph.api.TextFiles;
import org.jspecify.annotations.Nullable;

/**
 * A node's proof that it belongs to a cluster: a certificate from that cluster's own authority. The
 * node trusts no other, except while that one is being replaced. Peers check no host names; clients
 * may.
 */
public final class Certificates {
  public static final String AUTHORITY = "ca.pem";
  public static final String AUTHORITY_KEY = "ca-key.pem";
  public static final String NODE = "node.pem";
  public static final String NODE_KEY = "node-key.pem";

  // Valid at any reading of a clock, since a wrong clock must not cut a node off.
  private static final Instant VALID_FROM = Instant.EPOCH;
  private static final Instant VALID_UNTIL = Instant.parse("9999-12-31T23:59:59Z");

  private volatile long number;
  private volatile SslContext server;
  private volatile SslContext client;
  private volatile long trustedSinceNanos = System.nanoTime();

  private Certificates(long number, SslContext server, SslContext client) {
    this.number = number;
    this.server = server;
    this.client = client;
  }

  /** Writes a new cluster's authority into the folder, which must not hold one yet. */
  public static void createAuthority(Path folder) throws IOException {
    KeyPair keys = newKeys();
    X500Name name = newName("Branchgraph cluster");
    Files.createDirectories(folder);
    write(folder.resolve(AUTHORITY_KEY), "PRIVATE KEY", keys.getPrivate().getEncoded());
    write(folder.resolve(AUTHORITY), "CERTIFICATE", sign(name, keys, null, keys.getPrivate()));
  }

  /**
   * Writes all that {@link #load} needs into a node's folder, which must not hold a key yet.
   *
   * @param hosts the names and addresses by which clients reach the node
   */
  public static void issue(Path authorityFolder, Path nodeFolder, String... hosts)
      throws IOException {
    Path authority = authorityFolder.resolve(AUTHORITY);
    X509CertificateHolder issuer = read(authority, X509CertificateHolder.class);
    PrivateKeyInfo issuerKey = read(authorityFolder.resolve(AUTHORITY_KEY), PrivateKeyInfo.class);
    PrivateKey signer = new JcaPEMKeyConverter().getPrivateKey(issuerKey);
    KeyPair keys = newKeys();
    Files.createDirectories(nodeFolder);
    write(nodeFolder.resolve(NODE_KEY), "PRIVATE KEY", keys.getPrivate().getEncoded());
    write(
        nodeFolder.resolve(NODE),
        "CERTIFICATE",
        sign(newName("node"), keys, issuer, signer, hosts));
    Path copy = Files.copy(authority, nodeFolder.resolve(AUTHORITY), REPLACE_EXISTING);
    force(copy);
    force(nodeFolder);
  }

  /** Whether the node's folder has a certificate of that authority. */
  public static boolean isIssuedBy(Path authorityFolder, Path nodeFolder) throws IOException {
    Path node = nodeFolder.resolve(NODE);
    return Files.exists(node)
        && read(node, X509CertificateHolder.class)
            .getIssuer()
            .equals(
                read(authorityFolder.resolve(AUTHORITY), X509CertificateHolder.class).getSubject());
  }

  public static Certificates load(Path nodeFolder) throws IOException {
    Path authority = existing(nodeFolder.resolve(AUTHORITY));
    try {
      X509Certificate node = certificate(nodeFolder);
      PrivateKey key = key(nodeFolder);
      return new Certificates(
          numberOf(node),
          trusting(
              authority, SslContextBuilder.forServer(key, node).clientAuth(ClientAuth.REQUIRE)),
          trusting(authority, SslContextBuilder.forClient().keyManager(key, node)));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException("unusable certificates in " + nodeFolder + ": " + e.getMessage(), e);
    }
  }

  public static X509Certificate certificate(Path nodeFolder)
      throws IOException, GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(der(nodeFolder.resolve(NODE))));
  }

  /** What the catalog knows a certificate by. Its authority has drawn that at random. */
  static long numberOf(X509Certificate certificate) {
    return certificate.getSerialNumber().longValue();
  }

  /** Given the file, Netty would load all of Bouncy Castle to read it, at every start. */
  public static PrivateKey key(Path nodeFolder) throws IOException, GeneralSecurityException {
    return KeyFactory.getInstance("EC")
        .generatePrivate(new PKCS8EncodedKeySpec(der(nodeFolder.resolve(NODE_KEY))));
  }

  /** Throws unless the folder's three files belong together, as they do not while it is copied. */
  public static void requireConsistent(Path nodeFolder)
      throws IOException, GeneralSecurityException {
    X509Certificate node = certificate(nodeFolder);
    Signature proof = Signature.getInstance("SHA256withECDSA");
    proof.initSign(key(nodeFolder));
    byte[] signed = proof.sign();
    proof.initVerify(node);
    if (!proof.verify(signed)) {
      throw new GeneralSecurityException("the key is not the certificate's");
    }
    InputStream pem = open(nodeFolder.resolve(AUTHORITY));
    if (CertificateFactory.getInstance("X.509").generateCertificates(pem).stream()
        .map(authority -> ((X509Certificate) authority).getSubjectX500Principal())
        .noneMatch(node.getIssuerX500Principal()::equals)) {
      throw new GeneralSecurityException("the certificate's authority is not in " + AUTHORITY);
    }
  }

  /** The {@linkplain #numberOf number} of this node's own. */
  public long number() {
    return number;
  }

  /** New connections use the other's key and authorities from now on. */
  public void replaceWith(Certificates other) {
    number = other.number;
    server = other.server;
    client = other.client;
  }

  /**
   * Ends the connections that the earlier authorities may have let in, each at its next frame. It
   * first waits until their handshakes are over.
   */
  public void endEarlierConnections() {
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(Transport.HANDSHAKE_MILLIS_MAX));
    trustedSinceNanos = System.nanoTime();
  }

  boolean trusts(PeerConnection connection) {
    return connection.bornNanos - trustedSinceNanos >= 0;
  }

  SSLEngine newServerEngine() {
    return server.newEngine(ByteBufAllocator.DEFAULT);
  }

  SSLEngine newClientEngine() {
    return client.newEngine(ByteBufAllocator.DEFAULT);
  }

  private static SslContext trusting(Path authority, SslContextBuilder builder) throws IOException {
    return builder
        .sslProvider(SslProvider.OPENSSL)
        .trustManager(open(authority))
        .endpointIdentificationAlgorithm(null)
        .protocols("TLSv1.3")
        .build();
  }

  private static KeyPair newKeys() throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot generate a key", e);
    }
  }

  private static X500Name newName(String kind) {
    return new X500Name("CN=" + kind + " " + UUID.randomUUID());
  }

  /**
   * Strict verifiers, such as Python's from 3.13, demand the key identifiers and usages.
   *
   * @param issuer null for an authority, which signs its own
   */
  private static byte[] sign(
      X500Name subject,
      KeyPair keys,
      @Nullable X509CertificateHolder issuer,
      PrivateKey signer,
      String... hosts)
      throws IOException {
    BigInteger serial = new BigInteger(120, new SecureRandom());
    Date from = Date.from(VALID_FROM);
    Date until = Date.from(VALID_UNTIL);
    try {
      var identifiers = new JcaX509ExtensionUtils();
      X500Name issuerName = issuer == null ? subject : issuer.getSubject();
      X509v3CertificateBuilder builder =
          new JcaX509v3CertificateBuilder(
                  issuerName, serial, from, until, subject, keys.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(issuer == null))
              .addExtension(
                  Extension.subjectKeyIdentifier,
                  false,
                  identifiers.createSubjectKeyIdentifier(keys.getPublic()));
      if (issuer == null) {
        builder.addExtension(
            Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
      } else {
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        builder
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                identifiers.createAuthorityKeyIdentifier(issuer.getSubjectPublicKeyInfo()))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
      }
      if (hosts.length > 0) {
        GeneralName[] names =
            Stream.of(hosts).map(Certificates::hostName).toArray(GeneralName[]::new);
        builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      }
      return builder
          .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer))
          .getEncoded();
    } catch (OperatorCreationException | GeneralSecurityException e) {
      throw new IOException("cannot sign a certificate", e);
    }
  }

  private static GeneralName hostName(String host) {
    boolean numeric = InetAddresses.isInetAddress(host);
    return new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static byte[] der(Path pem) throws IOException {
    String text = TextFiles.read(existing(pem));
    return Base64.getMimeDecoder().decode(text.replaceAll("-----.*?-----", ""));
  }

  private static InputStream open(Path pem) throws IOException {
    return new ByteArrayInputStream(TextFiles.read(pem).getBytes(StandardCharsets.UTF_8));
  }

  private static Path existing(Path file) throws NoSuchFileException {
    if (!Files.isRegularFile(file)) {
      throw new NoSuchFileException(file.toString(), null, "the node's certificates are missing");
    }
    return file;
  }

  private static <T> T read(Path file, Class<T> type) throws IOException {
    try (PEMParser parser = new PEMParser(new StringReader(TextFiles.read(file)))) {
      Object parsed = parser.readObject();
      if (!type.isInstance(parsed)) {
        throw new IOException(file + " is not part of a cluster's authority");
      }
      return type.cast(parsed);
    }
  }

  private static void write(Path file, String type, byte[] content) throws IOException {
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    try (FileChannel channel = FileChannel.open(file, Set.of(CREATE_NEW, WRITE), ownerOnly);
        Writer text = Channels.newWriter(channel, StandardCharsets.US_ASCII);
        PemWriter pem = new PemWriter(text)) {
      pem.writeObject(new PemObject(type, content));
      pem.flush();
      channel.force(true);
    }
  }

  private static void force(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
