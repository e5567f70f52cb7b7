package org.branchgraph.core.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.HexFormat;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.catalog.WallTimes;

/** The catalog's tokens. It keeps only their hashes, so that a disk or a backup gives none away. */
public final class Tokens {
  /** Keyed by the hash of the secret. */
  public static final Table<TokenRow> TABLE = new Table<>("token", TokenRow.parser());

  private static final int ID_LENGTH = 12;

  private Tokens() {}

  /** Adds the token that a new cluster starts with. */
  public static void addFirst(Catalog.Update update, String secret, long now) {
    CreateTokenRequest admin =
        CreateTokenRequest.newBuilder().setUser("admin").setRole(TokenRole.ADMIN).build();
    add(update, secret, admin, now);
  }

  static TokenInfo add(Catalog.Update update, String secret, CreateTokenRequest request, long now) {
    String hash = hash(secret);
    TokenInfo info =
        TokenInfo.newBuilder()
            .setId(hash.substring(0, ID_LENGTH))
            .setUser(request.getUser())
            .setRole(request.getRole())
            .setCreatedUnixMillis(new WallTimes(update.unguarded()).toUnixMillis(now))
            .build();
    TokenRow.Builder row = TokenRow.newBuilder().setInfo(info).setRequestId(request.getRequestId());
    update.put(TABLE, hash, row.build());
    return info;
  }

  /** The token's id, in the form that a commit carries. */
  static long number(TokenRow row) {
    return HexFormat.fromHexDigitsToLong(row.getInfo().getId());
  }

  /** Secrets are long and random, so a fast hash without salt is enough. */
  static String hash(String secret) {
    return Hashing.sha256().hashString(secret, UTF_8).toString();
  }
}
