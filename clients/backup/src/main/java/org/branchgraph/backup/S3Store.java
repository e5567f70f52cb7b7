package org.branchgraph.backup;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.branchgraph.api.RepositoryAccess;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Objects under a path in a bucket. The library finds the credentials, and retries. */
final class S3Store implements ObjectStore {
  static final String SCHEME = "s3://";

  private static final int ATTEMPTS = 8;

  /** A socket's timeout does not cover a write that hangs. */
  private static final Duration ATTEMPT_TIME = Duration.ofMinutes(10);

  private final S3Client client;
  private final String bucket;
  private final String path;
  private final Region region;
  private final AwsCredentialsProvider credentials;

  static S3Store at(String location, @Nullable URI endpoint) {
    Region region =
        endpoint == null ? new DefaultAwsRegionProviderChain().getRegion() : regionOutsideAmazon();
    return new S3Store(location, endpoint, region, DefaultCredentialsProvider.builder().build());
  }

  static S3Store with(RepositoryAccess access) {
    AwsCredentials given =
        access.getSessionToken().isEmpty()
            ? AwsBasicCredentials.create(access.getAccessKey(), access.getSecretKey())
            : AwsSessionCredentials.create(
                access.getAccessKey(), access.getSecretKey(), access.getSessionToken());
    return new S3Store(
        access.getLocation(),
        access.getEndpoint().isEmpty() ? null : URI.create(access.getEndpoint()),
        Region.of(access.getRegion()),
        StaticCredentialsProvider.create(given));
  }

  private S3Store(
      String location, @Nullable URI endpoint, Region region, AwsCredentialsProvider credentials) {
    this.region = region;
    this.credentials = credentials;
    String[] parts = location.substring(SCHEME.length()).replaceFirst("/*$", "/").split("/", 2);
    bucket = parts[0];
    path = parts[1];
    if (bucket.isEmpty()) {
      throw new IllegalArgumentException("'" + location + "' names no bucket");
    }
    S3ClientBuilder builder =
        S3Client.builder()
            .region(region)
            .credentialsProvider(credentials)
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            // Not every server reads a checksum that trails the body. It goes in a header instead.
            .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
            .overrideConfiguration(
                calls ->
                    calls
                        .addExecutionInterceptor(new WholeReplies())
                        .retryStrategy(retries -> retries.maxAttempts(ATTEMPTS))
                        .apiCallAttemptTimeout(ATTEMPT_TIME));
    if (endpoint != null) {
      builder.endpointOverride(endpoint).forcePathStyle(true);
    }
    client = builder.build();
  }

  /** A signature needs one, although most other servers have none. */
  private static Region regionOutsideAmazon() {
    return new AwsRegionProviderChain(
            new SystemSettingsRegionProvider(),
            new AwsProfileRegionProvider(),
            () -> Region.US_EAST_1)
        .getRegion();
  }

  @Override
  public void put(String key, byte[] bytes) {
    call(
        key,
        () ->
            client.putObject(
                to -> to.bucket(bucket).key(path + key), RequestBody.fromBytes(bytes)));
  }

  @Override
  public byte[] get(String key) {
    return call(key, () -> client.getObjectAsBytes(from -> from.bucket(bucket).key(path + key)))
        .asByteArrayUnsafe();
  }

  @Override
  public byte[] start(String key, int bytes) {
    // Within a transformer, the library also retries a reply that is cut short.
    ResponseTransformer<GetObjectResponse, byte[]> first =
        (response, body) -> {
          byte[] start = new byte[(int) Math.min(bytes, response.contentLength())];
          try {
            ByteStreams.readFully(body, start);
          } catch (IOException e) {
            throw RetryableException.create("the reply was cut short", e);
          }
          return start;
        };
    return call(key, () -> client.getObject(from -> from.bucket(bucket).key(path + key), first));
  }

  @Override
  public void requireOwn(String key) {
    call(key, () -> client.headObject(of -> of.bucket(bucket).key(path + key)));
  }

  @Override
  public RepositoryAccess access() {
    AwsCredentials present = call("", credentials::resolveCredentials);
    return RepositoryAccess.newBuilder()
        .setLocation(toString())
        .setEndpoint(
            client.serviceClientConfiguration().endpointOverride().map(URI::toString).orElse(""))
        .setRegion(region.id())
        .setAccessKey(present.accessKeyId())
        .setSecretKey(present.secretAccessKey())
        .setSessionToken(
            present instanceof AwsSessionCredentials session ? session.sessionToken() : "")
        .build();
  }

  @Override
  public List<Listed> list(String prefix) {
    var objects = client.listObjectsV2Paginator(in -> in.bucket(bucket).prefix(path + prefix));
    return call(
        prefix,
        () -> {
          Map<String, Listed> found = new LinkedHashMap<>();
          for (S3Object each : objects.contents()) {
            String key = each.key().substring(path.length());
            if (found.put(key, new Listed(key, each.size(), each.lastModified())) != null) {
              // It ignores the token, so the listing would never end.
              throw SdkException.create("the server lists " + key + " twice", null);
            }
          }
          return List.copyOf(found.values());
        });
  }

  @Override
  public void delete(String key) {
    call(key, () -> client.deleteObject(from -> from.bucket(bucket).key(path + key)));
  }

  @Override
  public void close() {
    client.close();
  }

  @Override
  public String toString() {
    return SCHEME + bucket + "/" + path;
  }

  private <T> T call(String key, Supplier<T> request) {
    try {
      return request.get();
    } catch (NoSuchKeyException e) {
      throw new UncheckedIOException(new NoSuchFileException(this + key));
    } catch (SdkException e) {
      throw new UncheckedIOException(new IOException(this + key + ": " + e.getMessage(), e));
    }
  }
}
