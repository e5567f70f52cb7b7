package org.branchgraph.files.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.CharSource;
import com.google.common.io.MoreFiles;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.branchgraph.api.TextFiles;
import org.branchgraph.files.BadFileException;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.export.ExportFolder;
import org.branchgraph.files.values.Nulls;
import org.jspecify.annotations.Nullable;

/**
 * A file to import, in whichever format it has.
 *
 * @param isPart whether it is one of a data set's parts, which a program has cut
 * @param partition the cells that its folders stand for
 * @param unseenColumns the names in options for which no file has shown a column yet
 */
public record InputFile(
    Path path,
    Charset encoding,
    Kind kind,
    boolean isPart,
    Map<String, String> partition,
    ImportOptions options,
    Nulls nulls,
    Set<String> unseenColumns) {
  private static final Pattern JSON_START = Pattern.compile("\\s*(\\[\\s*)?\\{");
  private static final Pattern JSON_NAME = Pattern.compile("\\.(jsonl?|ndjson)(\\.gz)?$");
  private static final String PARQUET = "PAR1";
  private static final String UTF8_MARK = "\357\273\277";

  /** Binary formats have a NUL byte among their first counts and version numbers. */
  private static final int BINARY_HEADER_CHARS = 16;

  private static final Map<String, String> BINARY_FORMATS =
      Map.of(
          "gpkg", "a GeoPackage",
          "sqlite", "a SQLite database",
          "dbf", "a shapefile's dBASE table",
          "shp", "a shapefile",
          "gdbtable", "a table of a file geodatabase",
          "nc", "a NetCDF file",
          "h5", "an HDF5 file",
          "xls", "a workbook",
          "feather", "an Arrow file",
          "rds", "an object of R's");

  /**
   * The files that the options name, those of entities first. One that they name as both comes
   * once.
   */
  public static List<InputFile> all(ImportOptions options, Set<String> unseenColumns)
      throws IOException {
    Map<Path, InputFile> files = new LinkedHashMap<>();
    for (Kind kind : List.of(Kind.ENTITIES, Kind.LINKS)) {
      for (Path path : kind == Kind.ENTITIES ? options.entities : options.links) {
        for (Path part : Files.isDirectory(path) ? filesIn(path) : List.of(path)) {
          if (Files.exists(part) && !Files.isRegularFile(part)) {
            throw new BadFileException(part, "it is a pipe or a device; name a file or a folder");
          }
          InputFile same = files.get(part.toRealPath());
          boolean isPart = !part.equals(path) || Partition.isNamedAsPart(part);
          files.put(
              part.toRealPath(),
              new InputFile(
                  part,
                  options.encoding,
                  same == null || same.kind == kind ? kind : Kind.BOTH,
                  isPart,
                  isPart || isParquet(part) ? Partition.cells(part) : Map.of(),
                  options,
                  new Nulls(options.nulls),
                  unseenColumns));
        }
      }
    }
    List<InputFile> all = List.copyOf(files.values());
    return options.encoding.equals(UTF_8) ? all : withUtf8Apart(all);
  }

  private static List<Path> filesIn(Path given) throws IOException {
    List<Path> folders = Partition.folders(given);
    for (Path folder : folders) {
      ExportFolder.requireWhole(folder);
    }
    List<Path> parts = Partition.parts(given);
    TableFormats.requireCurrent(folders, parts);
    return parts;
  }

  /** The option is not meant for a file with UTF-8's mark, nor for JSON in UTF-8 beside a table. */
  private static List<InputFile> withUtf8Apart(List<InputFile> files) throws IOException {
    boolean anyDelimited = false;
    for (InputFile file : files) {
      anyDelimited |= !isParquet(file.path) && !file.isJson();
    }
    List<InputFile> read = new ArrayList<>();
    for (InputFile file : files) {
      boolean marked = file.in(ISO_8859_1).beginning(UTF8_MARK.length()).equals(UTF8_MARK);
      read.add(
          marked || (anyDelimited && file.in(UTF_8).beginsAsJson() && file.isUtf8())
              ? file.in(UTF_8)
              : file);
    }
    return read;
  }

  private boolean isUtf8() throws IOException {
    try (var reader = new InputStreamReader(bytes(), UTF_8.newDecoder())) {
      reader.transferTo(Writer.nullWriter());
      return true;
    } catch (CharacterCodingException e) {
      return false;
    }
  }

  /** The folder of the options in which it was found, or null if they name the file itself. */
  public @Nullable Path folder() {
    List<Path> given = Stream.concat(options.entities.stream(), options.links.stream()).toList();
    return given.contains(path)
        ? null
        : given.stream().filter(path::startsWith).findFirst().orElse(null);
  }

  private InputFile in(Charset other) {
    return new InputFile(path, other, kind, isPart, partition, options, nulls, unseenColumns);
  }

  /** Looks the file over. */
  public Table open() throws IOException {
    if (isParquet(path)) {
      return new ParquetFile(this);
    } else if (startsWith(path, "PK\3\4")) {
      throw new BadFileException(path, "it is a zip archive or a workbook; save it as CSV");
    } else if (beginning(BINARY_HEADER_CHARS).indexOf('\0') >= 0) {
      throw new BadFileException(path, notText());
    } else if (isJson()) {
      return new JsonLinesFile(this);
    } else if (beginning(1 << 16).isBlank()) {
      return (rows, notes) -> notes.accept("it is empty");
    }
    return new DelimitedFile(this);
  }

  /** Text in UTF-16 has NUL bytes too, so its name has to tell that a file is something else. */
  private String notText() {
    String format = BINARY_FORMATS.get(MoreFiles.getFileExtension(path).toLowerCase(Locale.ROOT));
    return format != null
        ? "it is %s, which import does not read; convert it to CSV or Parquet".formatted(format)
        : "it is not text in %s; convert it to CSV or Parquet if its format is binary, or name its encoding with --encoding, such as UTF-16"
            .formatted(encoding);
  }

  private boolean isJson() throws IOException {
    return JSON_NAME.matcher(path.toString()).find() || beginsAsJson();
  }

  private boolean beginsAsJson() throws IOException {
    return JSON_START.matcher(beginning(200)).lookingAt();
  }

  /** Bytes that are no text become a lone surrogate, so that the error can name the very line. */
  CharSource text() {
    return new CharSource() {
      @Override
      public Reader openStream() throws IOException {
        var decoder =
            encoding
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith("\uDC00");
        return TextFiles.withoutMark(new InputStreamReader(bytes(), decoder));
      }
    };
  }

  public String checksum() {
    try {
      return MoreFiles.asByteSource(path).hash(Hashing.crc32c()).toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public BadFileException error(long line, String cause) {
    return new BadFileException(path, line, cause);
  }

  public boolean isCompressed() throws IOException {
    return startsWith(path, "\37\213");
  }

  private InputStream bytes() throws IOException {
    boolean compressed = isCompressed();
    var raw = new BufferedInputStream(Files.newInputStream(path), 1 << 16);
    return compressed ? new GzipMembers(raw) : raw;
  }

  private String beginning(int length) throws IOException {
    try (Reader reader = text().openStream()) {
      var chars = new char[length];
      return new String(chars, 0, Math.max(0, reader.read(chars)));
    }
  }

  static boolean isParquet(Path path) throws IOException {
    return !Files.isDirectory(path) && startsWith(path, PARQUET);
  }

  private static boolean startsWith(Path path, String magic) throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      return new String(in.readNBytes(magic.length()), ISO_8859_1).equals(magic);
    }
  }
}
