/** Objects in an S3 bucket or a folder, written conditionally and read by version. */
package dev.tollgate.objects;
