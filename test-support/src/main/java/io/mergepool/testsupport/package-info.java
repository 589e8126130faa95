/** JUnit annotations and extensions that the tests of several modules share. */
package io.mergepool.testsupport;
