package org.branchgraph.raft.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("it changes the default locale")
class SegmentNamesTest {
  private static final String FIRST = "0000000001.wal";

  @TempDir Path dir;

  @Test
  void aLocaleWithOtherDigitsChangesNoName() throws IOException {
    Locale usual = Locale.getDefault();
    Locale.setDefault(Locale.forLanguageTag("fa-IR"));
    try {
      live(new LocalFolder(dir));
    } finally {
      Locale.setDefault(usual);
    }

    assertThat(dir.resolve(FIRST)).exists();
  }

  @Test
  void aSegmentThatWasNamedInOtherDigitsIsRead() throws IOException {
    live(new LocalFolder(dir));

    assertThat(live(showingFirstAs("۰۰۰۰۰۰۰۰۰۱.wal"))).hasSize(1);
  }

  @Test
  void aNameThatCannotBeReadIsRefused() throws IOException {
    live(new LocalFolder(dir));
    Files.move(dir.resolve(FIRST), dir.resolve("??????????.wal"));

    assertThatIOException()
        .isThrownBy(() -> live(new LocalFolder(dir)))
        .withMessageContaining("??????????.wal");
  }

  /** The tests may run in a locale whose file names cannot hold such digits. */
  private Folder showingFirstAs(String alias) {
    Folder real = new LocalFolder(dir);
    return Reflection.newProxy(
        Folder.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "mount" ->
                  real.mount().stream().map(name -> name.replace(FIRST, alias)).toList();
              case "open" -> real.open(((String) arguments[0]).replace(alias, FIRST));
              case "equals" -> proxy == arguments[0];
              default -> method.invoke(real, arguments);
            });
  }

  /** Returns the positions of the records that it found, and writes one more. */
  private static List<Long> live(Folder folder) throws IOException {
    List<Long> found = new ArrayList<>();
    try (Wal wal = new Wal(folder, 1 << 16, 1, new Random(1))) {
      wal.recover((position, payload) -> found.add(position));
      wal.sync(wal.append(ByteBuffer.allocate(100)));
    }
    return found;
  }
}
