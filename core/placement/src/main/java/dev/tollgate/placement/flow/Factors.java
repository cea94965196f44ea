package dev.tollgate.placement.flow;

import java.util.Arrays;

/** A small square matrix, mostly zeros, factored as LU with row exchanges. */
final class Factors {
    private double[][] rows = new double[0][];
    private int[] exchanged = new int[0];
    private int size;

    void clear(int size) {
        this.size = size;
        if (rows.length < size) {
            rows = new double[2 * size][2 * size];
            exchanged = new int[2 * size];
        }
        for (int row = 0; row < size; row++) {
            Arrays.fill(rows[row], 0, size, 0);
        }
    }

    void add(int row, int column, double amount) {
        rows[row][column] += amount;
    }

    /** False if the matrix is singular. */
    boolean factor(Effort effort) {
        effort.spend(2L * size * size);
        for (int step = 0; step < size; step++) {
            double[] pivot = raiseLargest(step);
            if (pivot[step] == 0) {
                return false;
            }
            for (int below = step + 1; below < size; below++) {
                double[] row = rows[below];
                if (row[step] != 0) {
                    double multiple = row[step] / pivot[step];
                    row[step] = multiple;
                    for (int column = step + 1; column < size; column++) {
                        row[column] -= multiple * pivot[column];
                    }
                    effort.spend((size - step) / 4);
                }
            }
        }
        return true;
    }

    /** Replaces b with the x for which Ax = b. */
    void solve(double[] b) {
        for (int row = 0; row < size; row++) {
            swap(b, row, exchanged[row]);
        }
        for (int row = 1; row < size; row++) {
            b[row] -= dot(rows[row], b, 0, row);
        }
        for (int row = size - 1; row >= 0; row--) {
            b[row] = (b[row] - dot(rows[row], b, row + 1, size)) / rows[row][row];
        }
    }

    /** Replaces b with the x for which xA = b. */
    void solveTransposed(double[] b) {
        for (int row = 0; row < size; row++) {
            b[row] /= rows[row][row];
            subtract(b, b[row], rows[row], row + 1, size);
        }
        for (int row = size - 1; row > 0; row--) {
            subtract(b, b[row], rows[row], 0, row);
        }
        for (int row = size - 1; row >= 0; row--) {
            swap(b, row, exchanged[row]);
        }
    }

    private double[] raiseLargest(int step) {
        int largest = step;
        for (int row = step + 1; row < size; row++) {
            if (Math.abs(rows[row][step]) > Math.abs(rows[largest][step])) {
                largest = row;
            }
        }
        double[] pivot = rows[largest];
        rows[largest] = rows[step];
        rows[step] = pivot;
        exchanged[step] = largest;
        return pivot;
    }

    private static double dot(double[] one, double[] other, int from, int to) {
        double sum = 0;
        for (int index = from; index < to; index++) {
            sum += one[index] * other[index];
        }
        return sum;
    }

    private static void subtract(double[] target, double multiple, double[] row, int from, int to) {
        for (int index = from; index < to; index++) {
            target[index] -= multiple * row[index];
        }
    }

    private static void swap(double[] values, int one, int other) {
        double held = values[one];
        values[one] = values[other];
        values[other] = held;
    }
}
