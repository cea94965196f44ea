package dev.tollgate.spark.iceberg;

import org.apache.iceberg.hadoop.HadoopInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.util.SerializableConfiguration;

/**
 * Opens files with a scan's own Hadoop settings, which lead to a relay if the files are at another site.
 *
 * @param copied whether any of the scan's files has several copies
 */
record ScanFileIO(Broadcast<SerializableConfiguration> conf, boolean copied) implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
        return HadoopInputFile.fromLocation(location, conf.value().value());
    }

    @Override
    public InputFile newInputFile(String location, long length) {
        var file = HadoopInputFile.fromLocation(location, length, conf.value().value());
        return copied ? WholeFiles.checked(file) : file;
    }

    @Override
    public OutputFile newOutputFile(String location) {
        throw new UnsupportedOperationException("A scan only reads.");
    }

    @Override
    public void deleteFile(String location) {
        throw new UnsupportedOperationException("A scan only reads.");
    }
}
