package io.tierlog.cli.client;

import io.tierlog.cli.support.CommandException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Splits input at LF or CRLF, and drops a leading UTF-8 byte order mark. All other bytes stay unchanged, a lone CR too. */
final class LineReader {
    /** Maps each byte to one character and back. */
    static final Charset RAW_BYTES = StandardCharsets.ISO_8859_1;

    private static final String UTF_8_MARK = convertToRaw("\uFEFF", StandardCharsets.UTF_8);
    private static final String UTF_16LE_MARK = convertToRaw("\uFEFF", StandardCharsets.UTF_16LE);
    private static final String UTF_16BE_MARK = convertToRaw("\uFEFF", StandardCharsets.UTF_16BE);

    private final BufferedReader input;
    private boolean started;

    LineReader(InputStream input) {
        this.input = new BufferedReader(new InputStreamReader(input, RAW_BYTES));
    }

    static String convertToRaw(String text, Charset charset) {
        return new String(text.getBytes(charset), RAW_BYTES);
    }

    /** Returns the next line in {@link #RAW_BYTES}, or null at the end of the input. */
    @Nullable
    String readLine() throws IOException {
        StringBuilder bytes = new StringBuilder();
        int next = input.read();
        for (; next >= 0 && next != '\n'; next = input.read()) {
            bytes.append((char) next);
        }
        String line = started ? bytes.toString() : removeByteOrderMark(bytes.toString());
        started = true;
        if (next < 0 && line.isEmpty()) {
            return null;
        }
        return line.endsWith("\r") ? line.substring(0, line.length() - 1) : line;
    }

    private static String removeByteOrderMark(String line) {
        if (line.startsWith(UTF_16LE_MARK) || line.startsWith(UTF_16BE_MARK)) {
            throw new CommandException(
                    "The input is encoded in UTF-16; convert it to UTF-8, as with 'iconv -f UTF-16 -t UTF-8'");
        }
        return line.startsWith(UTF_8_MARK) ? line.substring(UTF_8_MARK.length()) : line;
    }
}
